//! The examples, and the documents that quote them.

use std::process::Command;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::{fs, thread};

use lineside_interop::{Program, c, in_repository, java, python};
use lineside_testnet::{Direction, Link, Network, mortal};

/// Every block of code in `language` that the document has must be a passage from one of the programs in `examples`.
fn assert_quotes(document: &str, language: &str, examples: &str) {
    let unindented = |text: &str| text.lines().map(str::trim).collect::<Vec<_>>().join("\n");
    let read = |path| unindented(&fs::read_to_string(path).unwrap());
    let examples: String = in_repository(examples).read_dir().unwrap().map(|it| read(it.unwrap().path())).collect();
    let text = read(in_repository(document));
    let quotes: Vec<_> = text.split("```").filter_map(|block| block.strip_prefix(language)).collect();
    assert!(!quotes.is_empty(), "{document} has no {language}");
    quotes.iter().for_each(|quote| assert!(examples.contains(quote.trim()), "{document}: no example has this:{quote}"));
}

fn rust(example: &str) -> Command {
    mortal(in_repository("target/debug/examples").join(example))
}

fn script(example: &str) -> Command {
    python(&format!("bindings/python/examples/{example}.py"))
}

#[test]
fn the_documents_quote_examples_that_are_built() {
    assert_quotes("bindings/python/README.md", "python", "bindings/python/examples");
    assert_quotes("bindings/java/README.md", "java", "bindings/java/examples");
    assert_quotes("docs/guide.md", "rust", "crates/lineside/examples");
}

#[test]
#[ignore = "needs what `make test-languages` builds"]
fn each_subscribing_example_shows_what_one_in_another_language_publishes() {
    let pairs = [
        (rust("publish"), c("subscribe")),
        (c("publish"), script("subscribe")),
        (script("publish"), java("Subscribe")),
        (java("Publish"), rust("subscribe")),
        (rust("publish"), script("subscribe_async")),
    ];
    thread::scope(|scope| {
        for (mut publish, mut subscribe) in pairs {
            scope.spawn(move || {
                let network = Network::with_hosts(2).unwrap();
                network.set_loss(Link::Host(1), Direction::Down, 0.05).unwrap();
                let subscriber = Program::start(network.host(1), &mut subscribe);
                // The examples do not say when they are ready, so a stand-in publishes until it is heard.
                let is_heard = AtomicBool::new(false);
                thread::scope(|scope| {
                    scope.spawn(|| network.host(0).run(|| call_until(&is_heard)));
                    subscriber.next_line();
                    is_heard.store(true, Relaxed);
                });
                let mut publisher = Program::start(network.host(0), publish.env("LINESIDE_CLOSE_LINGER", "2s"));
                for aspect in ["clear", "danger"].repeat(5) {
                    let line = subscriber.first_line(|line| !line.starts_with("signal.test."));
                    assert_eq!(line, format!("signal.north.017: {aspect}"), "{subscriber}");
                }
                publisher.finish();
            });
        }
    });
}

#[test]
#[ignore = "needs what `make test-languages` builds"]
fn each_serving_example_answers_the_calling_example_of_another_language() {
    let pairs: [(Command, fn() -> Command); 4] = [
        (rust("serve_routes"), || c("set_route")),
        (c("serve_routes"), || script("set_route")),
        (script("serve_routes"), || java("SetRoute")),
        (java("ServeRoutes"), || rust("set_route")),
    ];
    for (mut serve, call) in pairs {
        let network = Network::with_hosts(2).unwrap();
        let server = Program::start(network.host(0), &mut serve);
        // The examples do not say when they are ready, and a call gives up after 2 s.
        let mut answers = (0..30).map(|_| Program::start(network.host(1), &mut call()).next_line());
        assert!(answers.any(|it| it == "R17 is set"), "{server} never answered");
    }
}

#[test]
#[ignore = "needs what `make test-languages` builds"]
fn each_resuming_example_gets_what_was_published_while_it_was_off() {
    let examples: [fn() -> Command; 4] = [|| rust("resume"), || c("resume"), || script("resume"), || java("Resume")];
    let class_path = format!("{0}/java:{0}/lineside.jar", in_repository("target/bindings").display());
    for example in examples {
        let (network, folder) = (Network::with_hosts(2).unwrap(), tempfile::tempdir().unwrap());
        let resume = || Program::start(network.host(1), example().current_dir(&folder).env("CLASSPATH", &class_path));
        let history_dir = Some(folder.path().join("history"));
        let config = lineside::Config { history_dir, close_linger: Some(Duration::ZERO), ..Default::default() };
        let publisher = network.host(0).run(|| lineside::Publisher::open(&config, "timetable").unwrap());
        let topic = publisher.declare("timetable.north").unwrap();

        let first_run = resume();
        let has_bookmark = (0..2000).any(|_| {
            thread::sleep(Duration::from_millis(50));
            folder.path().join("desk.bookmark").exists()
        });
        assert!(has_bookmark, "{first_run} saved no bookmark");
        drop(first_run);

        publisher.publish(topic, b"while it was off").unwrap();
        let second_run = resume();
        assert_eq!(second_run.next_line(), "timetable.north: while it was off", "{second_run}");
    }
}

fn call_until(is_heard: &AtomicBool) {
    let publisher = lineside::Publisher::open(&lineside::Config::default(), "stand-in").unwrap();
    let topic = publisher.declare("signal.test.017").unwrap();
    for _ in (0..2000).take_while(|_| !is_heard.load(Relaxed)) {
        publisher.publish(topic, b"?").unwrap();
        thread::sleep(Duration::from_millis(50));
    }
}
