//! The load, through Rust: `drive pub COUNT SIZE RATE DIGIT` or `drive sub COUNT SIZE`.
//!
//! Message n of the topic `t.DIGIT` is SIZE copies of the letter n mod 26. A subscriber checks every
//! byte, and exits with 0 once it has COUNT messages.

use std::process::exit;
use std::time::{Duration, Instant};

use lineside::{Config, Event, Publisher, Subscriber};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let args: Vec<String> = std::env::args().collect();
    let (count, size): (usize, usize) = (args[2].parse()?, args[3].parse()?);
    let payloads: Vec<_> = (b'a'..=b'z').map(|letter| vec![letter; size]).collect();
    let mut done = 0;
    if args[1] == "pub" {
        let publisher = Publisher::open(&Config::load()?, &format!("p{}", args[5]))?;
        let topic = publisher.declare(&format!("t.{}", args[5]))?;
        let (rate, began) = (args[4].parse::<f64>()?, Instant::now());
        while done < count {
            let due = count.min((began.elapsed().as_secs_f64() * rate) as usize);
            for n in done..due {
                publisher.publish(topic, &payloads[n % 26])?;
            }
            done = due;
            std::thread::sleep(Duration::from_millis(1));
        }
        return Ok(());
    }
    let mut subscriber = Subscriber::open(&Config::load()?)?;
    subscriber.subscribe("t.*")?;
    let mut next_by_digit = [0; 10];
    while done < count {
        for event in subscriber.poll(Duration::from_millis(20))? {
            match event {
                Event::Message(message) => {
                    let next = &mut next_by_digit[usize::from(message.topic.as_bytes()[2] - b'0')];
                    assert!(message.payload == payloads[*next % 26], "message {next} is wrong");
                    *next += 1;
                    done += 1;
                }
                Event::Loss { .. } => return Err(format!("a loss after {done} messages").into()),
                _ => {}
            }
        }
    }
    exit(0)
}
