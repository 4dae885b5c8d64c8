//! Answers requests to set routes, until Ctrl-C.

use std::time::Duration;

use lineside::{Config, Publisher};

fn main() -> lineside::Result<()> {
    let publisher = Publisher::open(&Config::load()?, "interlocking")?;
    let server = publisher.serve("route.north")?;
    loop {
        if let Some(request) = server.receive(Duration::from_secs(1))? {
            request.reply(&[request.payload(), b" is set"].concat())?;
        }
    }
}
