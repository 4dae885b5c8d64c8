//! The processes of a run with faults. Each writes its record to standard output, a line at a time, so that a kill loses none.

use std::io::Write;
use std::os::fd::AsFd;
use std::time::Duration;

use anyhow::Result;
use lineside::{Caller, Config, MAX_REQUEST_BYTES, Publisher, Role};
use lineside_calls::check::{Entry, digest, id_of, payload};
use nix::poll::{PollFd, PollFlags, poll};
use nix::time::ClockId;

const TOPIC: &str = "route.north";
const THREADS: u64 = 4;

/// The processes share a host, so this is the true time.
pub fn now() -> u64 {
    Duration::from(ClockId::CLOCK_BOOTTIME.now().expect("Linux has this clock")).as_nanos() as u64
}

fn note(entry: &Entry) -> Result<()> {
    Ok(std::io::stdout().write_all((serde_json::to_string(entry)? + "\n").as_bytes())?)
}

fn size(rng: &mut fastrand::Rng) -> usize {
    if rng.u8(..30) == 0 { rng.usize(..=MAX_REQUEST_BYTES) } else { rng.usize(..300) }
}

pub fn serve(member: &str) -> Result<()> {
    let publisher = Publisher::open_as(&Config::load()?, "feed", Role::member(member, 1, Duration::from_millis(300)))?;
    publisher.resume_after(0)?;
    let (server, epoch) = (publisher.serve(TOPIC)?, publisher.epoch().0);
    loop {
        publisher.alive()?;
        _ = poll(&mut [PollFd::new(server.as_fd(), PollFlags::POLLIN)], 50_u8);
        // The time is read first, since this process may be stopped between the handover and any later reading.
        let at = now();
        let Some(request) = server.receive(Duration::ZERO)? else { continue };
        let (id, is_entitled) = (id_of(request.payload()), request.topic() == TOPIC);
        note(&Entry::Handed { id, digest: digest(request.topic(), request.payload()), epoch, at, is_entitled })?;
        let mut rng = fastrand::Rng::with_seed(!id);
        if rng.u16(..1000) == 0 {
            std::thread::sleep(Duration::from_millis(rng.u64(..100)));
        }
        let reply = payload(!id, size(&mut rng));
        note(&Entry::Replied { id, digest: digest("", &reply) })?;
        request.reply(&reply)?;
    }
}

pub fn call(number: u64) -> Result<()> {
    let caller = Caller::open(&Config::load()?)?;
    let call_for_ever = |first_id: u64| -> Result<()> {
        let mut rng = fastrand::Rng::with_seed(first_id);
        for id in first_id.. {
            let (request, timeout) = (payload(id, size(&mut rng)), Duration::from_millis(2 << rng.u8(..10)));
            let entry = |deadline| Entry::Called { id, digest: digest(TOPIC, &request), deadline };
            // The deadline is counted from inside the call, so only a time read after that is sure not to be too early.
            note(&entry(u64::MAX))?;
            let call = caller.start(TOPIC, &request, timeout)?;
            note(&entry(now() + timeout.as_nanos() as u64))?;
            let outcome = (&call.wait()).into();
            note(&Entry::Answered { id, at: now(), outcome })?;
            std::thread::sleep(Duration::from_micros(rng.u64(..4000)));
        }
        Ok(())
    };
    std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..THREADS).map(|n| scope.spawn(move || call_for_ever(number << 40 | n << 32))));
        threads.into_iter().try_for_each(|it| it.join().expect("a caller's thread panicked"))
    })
}
