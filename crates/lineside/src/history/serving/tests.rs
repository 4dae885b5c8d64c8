//! The service on the loopback, with small budgets, against hosts without the key, slow desks and disks that fail.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{RwLock, Weak};

use lineside_history::channel::{Channel, HANDSHAKE_BYTES};
use lineside_history::store::{Contents, Options, Writer};
use lineside_history::wire::{Connection, Reply, Request};
use lineside_history::{Disk, File, Folder, Stamp};
use lineside_proto::{Accepted, Seq, Tap, TopicId, TopicKind};
use tempfile::TempDir;

use super::budget::Budget;
use super::*;

const KEY: [u8; 32] = [0; 32];
const EPOCH: u64 = 7;
/// Only a test that fails waits this long.
const PATIENCE: Duration = Duration::from_secs(60);
const BUDGET: Budget =
    Budget { readers: 8, strangers: 16, cores: 1, threads: 3, bytes: 64 << 20, disk_hangs_after: PATIENCE };

#[derive(Default)]
struct Faults {
    /// Reads hang while this is locked for writing.
    hang: RwLock<()>,
    /// An offset that cannot be read, or 0.
    bad_offset: AtomicU64,
    reads: AtomicUsize,
}

struct Faulty<T>(T, Arc<Faults>);

struct Yard {
    _service: Service,
    readers: Weak<Readers>,
    address: SocketAddr,
    writer: Writer,
    tap: Box<dyn Tap>,
    faults: Arc<Faults>,
    published: u64,
    _folder: TempDir,
}

impl Yard {
    /// Has so many messages of 10 KB on its disk.
    fn new(budget: Budget, messages: u64) -> Self {
        Self::with_keys(budget, messages, Keys::new("bus", None))
    }

    fn with_keys(budget: Budget, messages: u64, keys: Keys) -> Self {
        let (folder, faults) = (TempDir::new().unwrap(), Arc::<Faults>::default());
        let disk = Arc::new(Faulty(Folder::open(folder.path()).unwrap(), Arc::clone(&faults)));
        let options = Options {
            epoch: EPOCH,
            run: None,
            born_at: 1,
            keep_for: Duration::from_secs(3600),
            keep_bytes: 1 << 30,
            waiting_bytes: 64 << 20,
        };
        let writer = Writer::new(Contents::open(disk, "bus", "box", true).unwrap(), options);
        let mut tap = writer.store().tap();
        tap.note(Duration::ZERO, Accepted::Topic { topic: TopicId(0), name: "a", stream: "a", kind: TopicKind::Plain });

        // No other test has this address, so the port stays free.
        static HOSTS: AtomicUsize = AtomicUsize::new(1);
        let [.., high, low] = std::process::id().to_be_bytes();
        let host = Ipv4Addr::new(127, high | 0x80, low, HOSTS.fetch_add(1, Relaxed) as u8);
        let address = SocketAddrV4::new(host, TcpListener::bind((host, 0)).unwrap().local_addr().unwrap().port());
        let served = Served::new(Arc::clone(writer.store()), "box".into(), clock::now(), keys, 0, Arc::default());
        let shared = Readers::start(budget).unwrap();
        let readers = Arc::downgrade(&shared);
        let _service = Service::start_among(shared, served, move || vec![address]).unwrap();
        let mut yard =
            Self { _service, readers, address: address.into(), writer, tap, faults, published: 0, _folder: folder };
        yard.publish(messages);
        while yard.writer.write(Duration::ZERO).unwrap() {}
        yard
    }

    fn publish(&mut self, messages: u64) {
        for _ in 0..messages {
            self.published += 1;
            let seq = Seq(self.published);
            self.tap.note(Duration::ZERO, Accepted::Message { topic: TopicId(0), seq, payload: &[1; 10_000] });
        }
    }

    fn connect_from(&self, host: u8) -> TcpStream {
        let socket = crate::history::tcp_socket().unwrap();
        socket.set_recv_buffer_size(64 << 10).unwrap();
        socket.bind(&SocketAddr::from(([127, 1, 0, host], 0)).into()).unwrap();
        socket.connect(&self.address.into()).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        socket.into()
    }

    fn desk(&self) -> Channel<TcpStream> {
        Channel::connect(self.connect_from(255), "bus", &KEY).unwrap()
    }

    /// It has been greeted, and has asked for all that comes after a position.
    fn reader(&self, after: u64) -> Channel<TcpStream> {
        let mut desk = self.desk();
        assert!(matches!(greet(&mut desk), Reply::Greeting(_)));
        desk.ask(&Request::Read { epoch: EPOCH, after, through: self.published }).unwrap();
        desk
    }
}

fn greet(desk: &mut impl Connection) -> Reply {
    desk.ask(&Request::Hello { patterns: vec![">".to_owned()], changed_after: None }).unwrap();
    desk.reply().unwrap()
}

/// Takes blocks that follow on, and gives the position that they reach and the reply that ends them.
fn read_on(desk: &mut impl Connection, mut position: u64) -> (u64, Reply) {
    loop {
        match desk.reply().unwrap() {
            Reply::Block(block) => {
                assert!((block.after.position..block.through.position).contains(&position));
                position = block.through.position;
            }
            other => return (position, other),
        }
    }
}

fn eventually<T>(mut attempt: impl FnMut() -> Option<T>) -> T {
    let began_at = clock::now();
    loop {
        if let Some(outcome) = attempt() {
            return outcome;
        }
        assert!(clock::now() - began_at < PATIENCE);
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// What a host that listens to the network has of a desk's handshake.
fn recorded_opening() -> Vec<u8> {
    let mut wire = io::Cursor::new(Vec::new());
    assert!(Channel::connect(&mut wire, "bus", &KEY).is_err());
    wire.into_inner()
}

fn is_answered(mut stream: &TcpStream, opening: &[u8]) -> bool {
    stream.write_all(opening).and_then(|()| stream.read_exact(&mut [0; HANDSHAKE_BYTES])).is_ok()
}

#[test]
fn hosts_that_are_silent_or_replay_openings_keep_no_desk_out() {
    let yard = Yard::new(BUDGET, 20);
    let mut held = Vec::new();
    for host in 1..=100 {
        let [silent, mut begun, replaying] = [(); 3].map(|()| yard.connect_from(host));
        begun.write_all(&[0]).unwrap();
        assert!(is_answered(&replaying, &recorded_opening()));
        held.extend([silent, begun, replaying]);
    }
    assert!(matches!(read_on(&mut yard.reader(0), 0), (20, Reply::Stop(None))));
}

#[test]
fn an_opening_that_is_replayed_again_and_again_displaces_no_handshake() {
    let (yard, opening) = (Yard::new(BUDGET, 0), recorded_opening());
    let first = yard.connect_from(1);
    assert!(is_answered(&first, &opening));
    let mut desk = yard.desk();
    assert!((2..40).all(|host| !is_answered(&yard.connect_from(host), &opening)));
    assert!(matches!(greet(&mut desk), Reply::Greeting(_)));
}

#[test]
fn one_host_with_many_recorded_openings_displaces_only_its_own() {
    let yard = Yard::new(BUDGET, 0);
    let mut desk = yard.desk();
    let held = [(); 40].map(|()| yard.connect_from(1));
    assert!(held.iter().all(|it| is_answered(it, &recorded_opening())));
    assert!(matches!(greet(&mut desk), Reply::Greeting(_)));
}

#[test]
fn readers_that_take_nothing_hold_no_thread_and_give_way_when_places_or_memory_run_out() {
    for (budget, count) in [(BUDGET, BUDGET.readers), (Budget { bytes: 50 << 10, ..BUDGET }, 1)] {
        let yard = Yard::new(budget, 1000);
        let (mut stalled, mut position) = (Vec::from_iter((0..count).map(|_| yard.reader(0))), 0);
        // As a desk does, it tries again whenever it is itself turned away.
        eventually(|| {
            let mut desk = yard.desk();
            matches!(greet(&mut desk), Reply::Greeting(_)).then_some(())?;
            desk.ask(&Request::Read { epoch: EPOCH, after: position, through: 1000 }).ok()?;
            while let Ok(Reply::Block(block)) = desk.reply() {
                position = block.through.position;
            }
            (position == 1000).then_some(())
        });
        let is_cut_short = |desk: &mut Channel<TcpStream>| {
            let end = std::iter::repeat_with(|| desk.reply()).find(|it| !matches!(it, Ok(Reply::Block(_))));
            !matches!(end, Some(Ok(Reply::Stop(_))))
        };
        assert!(stalled.iter_mut().any(is_cut_short), "{budget:?}");
        let readers = Weak::clone(&yard.readers);
        drop(yard);
        assert!(readers.upgrade().is_none());
    }
}

/// Counts the bytes that have come.
struct Counting(TcpStream, Arc<AtomicUsize>);

#[test]
fn a_hung_disk_holds_up_only_its_readers_and_they_get_signs_of_life() {
    let mut yard = Yard::new(BUDGET, 20);
    yard.publish(5);
    let hang = yard.faults.hang.write().unwrap();
    let others = [(); 4].map(|()| yard.reader(0));
    let bytes = Arc::<AtomicUsize>::default();
    let mut desk = Channel::connect(Counting(yard.connect_from(1), Arc::clone(&bytes)), "bus", &KEY).unwrap();
    greet(&mut desk);
    desk.ask(&Request::Read { epoch: EPOCH, after: 0, through: 25 }).unwrap();
    let before = bytes.load(Relaxed);
    let reading = std::thread::spawn(move || read_on(&mut desk, 0));

    eventually(|| (yard.faults.reads.load(Relaxed) == BUDGET.threads - 1).then_some(()));
    assert!(matches!(read_on(&mut yard.reader(20), 20), (25, Reply::Stop(None))));
    // Seven signs take longer than a desk waits for one.
    eventually(|| (bytes.load(Relaxed) - before >= 7 * 18).then_some(()));
    drop(hang);
    assert!(matches!(reading.join().unwrap(), (25, Reply::Stop(None))));
    others.into_iter().for_each(|mut it| assert_eq!(read_on(&mut it, 0).0, 25));
}

#[test]
fn a_disk_that_stays_hung_ends_its_readers_and_is_not_said_to_be_back() {
    let yard = Yard::new(Budget { disk_hangs_after: Duration::from_secs(1), ..BUDGET }, 20);
    let is_surveyed = || {
        let mut desk = yard.desk();
        desk.ask(&Request::Hello { patterns: Vec::new(), changed_after: Some(0) }).unwrap();
        matches!(desk.reply().unwrap(), Reply::Greeting(_))
    };
    let hang = yard.faults.hang.write().unwrap();
    assert!(yard.reader(0).reply().is_err());
    assert!(!is_surveyed());
    drop(hang);
    eventually(|| is_surveyed().then_some(()));
}

#[test]
fn a_connection_ends_when_its_key_is_retired() {
    let in_use = Arc::new(Mutex::new(lineside_seal::Keyring::generate()));
    let keys = Keys::new("bus", Some(Arc::clone(&in_use)));
    let yard = Yard::with_keys(BUDGET, 0, keys.clone());
    let mut desk = Channel::connect(yard.connect_from(1), "bus", &keys.current()[0]).unwrap();
    assert!(matches!(greet(&mut desk), Reply::Greeting(_)));
    *in_use.lock() = lineside_seal::Keyring::generate();
    eventually(|| {
        let reply = desk.ask(&Request::Locate { epoch: EPOCH, time: 0 }).and_then(|()| desk.reply());
        (!matches!(reply, Ok(Reply::Position(_)))).then_some(())
    });
}

#[test]
fn a_bad_sector_costs_nothing_if_it_passes_and_otherwise_its_block() {
    let yard = Yard::new(BUDGET, 100);
    yard.faults.bad_offset.store(500_000, Relaxed);
    assert!(matches!(read_on(&mut yard.reader(0), 0), (..50, Reply::Busy)));
    yard.faults.bad_offset.store(0, Relaxed);
    assert!(matches!(read_on(&mut yard.reader(0), 0), (100, Reply::Stop(None))));

    yard.faults.bad_offset.store(500_000, Relaxed);
    let (reached, resumes_after) = eventually(|| match read_on(&mut yard.reader(0), 0) {
        (reached, Reply::Stop(next)) => Some((reached, next.unwrap())),
        _ => None,
    });
    // The sector may lie in two blocks, each of up to seven messages.
    assert!(reached < 50 && resumes_after - reached <= 14, "{reached} {resumes_after}");
    assert!(matches!(read_on(&mut yard.reader(resumes_after), resumes_after), (100, Reply::Stop(None))));
}

impl Read for Counting {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer).inspect(|&bytes| _ = self.1.fetch_add(bytes, Relaxed))
    }
}

impl Write for Counting {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Disk for Faulty<Folder> {
    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(Faulty(self.0.open(name)?, Arc::clone(&self.1))))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn edit(&self, name: &str, is_new: bool) -> io::Result<Box<dyn File>> {
        self.0.edit(name, is_new)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }

    fn stamp(&self) -> io::Result<Stamp> {
        self.0.stamp()
    }

    fn touch(&self) -> io::Result<()> {
        self.0.touch()
    }
}

impl File for Faulty<Box<dyn File>> {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.1.reads.fetch_add(1, Relaxed);
        drop(self.1.hang.read());
        match self.1.bad_offset.load(Relaxed) {
            bad if bad > 0 && (offset..offset + buffer.len() as u64).contains(&bad) => {
                Err(io::Error::from_raw_os_error(libc::EIO))
            }
            _ => self.0.read(offset, buffer),
        }
    }

    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn write(&mut self, _: u64, _: &[u8]) -> io::Result<()> {
        unreachable!("it was opened to be read")
    }

    fn truncate(&mut self, _: u64) -> io::Result<()> {
        unreachable!("it was opened to be read")
    }

    fn sync(&mut self) -> io::Result<()> {
        unreachable!("it was opened to be read")
    }
}
