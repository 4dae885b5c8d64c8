//! What `power-loss` runs in a virtual machine. It reads the history that is on the disk, and then publishes until it is killed.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use lineside::{Config, DurableSubscriber, Event, Publisher, Start};

fn payload(seq: u64) -> Vec<u8> {
    seq.to_le_bytes().repeat(1 + seq as usize % 40)
}

fn main() -> lineside::Result<()> {
    let config = Config { interface: Some("lo".into()), history_dir: Some("/mnt/history".into()), ..Config::default() };
    let publisher = Publisher::open(&config, "guest")?;
    let topic = publisher.declare("log")?;
    publisher.publish(topic, &payload(1))?;
    // For each epoch: its last message, and the first number that a notice names.
    let (mut desk, mut lives) =
        (DurableSubscriber::open(&config, &["log"], Start::At(SystemTime::UNIX_EPOCH))?, BTreeMap::new());
    while !lives.contains_key(&publisher.epoch()) {
        match desk.next(Duration::from_secs(1))? {
            Some(Event::Message(it)) => {
                let (last, named) = lives.entry(it.source.epoch).or_insert((0, 0));
                assert!(it.payload == payload(it.seq.0) && (it.seq.0 == *last + 1 || (*named > 0 && it.seq.0 > *last)));
                *last += u64::from(it.seq.0 == *last + 1);
            }
            Some(Event::Loss(it)) if it.stream == "log" => {
                lives
                    .entry(it.source.epoch)
                    .and_modify(|(_, named)| *named = if *named > 0 { *named } else { it.first.0 });
            }
            _ => {}
        }
    }
    lives.iter().for_each(|(epoch, (last, named))| println!("read {epoch} {last} {named} ."));
    drop(desk);
    println!("unsynced {} .", std::fs::metadata("/mnt/unsynced").map_or(0, |it| it.len()));
    _ = std::fs::remove_file("/mnt/unsynced");
    std::fs::write("/mnt/unsynced", [1; 4096]).unwrap();
    for seq in 2.. {
        publisher.publish(topic, &payload(seq))?;
        if seq % 100 == 0 {
            println!("on_disk {} {} {seq} .", publisher.epoch(), publisher.sync_history(Duration::ZERO)?.on_disk);
            std::thread::sleep(Duration::from_millis(5));
        }
    }
    Ok(())
}
