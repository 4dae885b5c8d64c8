//! Publishes a signal's aspect once a second, ten times.

fn main() -> lineside::Result<()> {
    let publisher = lineside::Publisher::open(&lineside::Config::load()?, "signals-north")?;
    let signal = publisher.declare("signal.north.017")?;
    for aspect in ["clear", "danger"].repeat(5) {
        publisher.publish(signal, aspect.as_bytes())?;
        std::thread::sleep(std::time::Duration::from_secs(1));
    }
    Ok(())
}
