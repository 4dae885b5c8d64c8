//! Asks for route R17 to be set, and says what came of it. `lineside serve route.north --reply set` will answer.

use std::time::Duration;

use lineside::{Answer, Caller, Config};

fn main() -> lineside::Result<()> {
    let caller = Caller::open(&Config::load()?)?;
    match caller.request("route.north", b"R17", Duration::from_secs(2))? {
        Answer::Reply(reply) => println!("{}", reply.payload.escape_ascii()),
        Answer::NotDelivered(why) => println!("nothing was done: {why}"),
        Answer::Unknown => println!("look at the route before you try again"),
    }
    Ok(())
}
