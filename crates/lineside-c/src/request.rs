//! Request and reply.

use std::ffi::{c_char, c_int, c_void};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

use crate::arguments::{array, required, text, timeout};
use crate::config::{self, Config};
use crate::event::{Text, nanos};
use crate::publisher::Publisher;
use crate::status::{Status, guard};

/// The longest request, and the longest reply, in bytes.
pub const LINESIDE_MAX_REQUEST_BYTES: usize = 65536;
const _: () = assert!(LINESIDE_MAX_REQUEST_BYTES == bus::MAX_REQUEST_BYTES);

/// Sends requests. It is no publisher, and nobody notices its death. Threads may share it.
pub struct Caller(bus::Caller);

/// Takes the requests for some topics. Threads may share it.
pub struct Server(bus::Server);

/// What came of a request.
#[repr(C)]
#[allow(non_camel_case_types)]
pub enum AnswerKind {
    /// An application may have been handed it, once, and may still be acting on it. None will be handed it from now on.
    LINESIDE_ANSWER_UNKNOWN = 0,
    /// A server's application was handed it, once, and replied.
    LINESIDE_ANSWER_REPLY = 1,
    /// No application was handed it, or ever will be. It is safe to send again.
    LINESIDE_ANSWER_NOT_DELIVERED = 2,
}

/// The answer to a request. Only the library makes one, and what it points to lasts until lineside_answer_free().
#[repr(C)]
pub struct Answer {
    pub kind: AnswerKind,
    /// Why it was not delivered: "no_server", "busy", "expired", "ambiguous" or "forbidden". Otherwise it is empty.
    pub reason: Text,
    /// The reply.
    pub payload: *const c_void,
    pub payload_size: usize,
    /// Who replied.
    pub publisher: Text,
    pub epoch: u64,
}

/// A request that has been handed over. Only the library makes one, and what it points to lasts until
/// lineside_request_free().
#[repr(C)]
pub struct Request {
    pub topic: Text,
    pub payload: *const c_void,
    pub payload_size: usize,
    /// The caller's address and port, such as "192.0.2.7:40112".
    pub caller: Text,
}

/// What C sees comes first, so a pointer to the whole is also one to that. It points only into the owner's heap blocks.
#[repr(C)]
struct Owned<View, Owner>(View, Owner);

type OwnedRequest = Owned<Request, (bus::Request, String)>;

fn lend(text: &str) -> Text {
    Text { data: if text.is_empty() { c"".as_ptr() } else { text.as_ptr().cast() }, size: text.len() }
}

/// `request` must be null, or have come from [`lineside_receive`].
unsafe fn owner<'a>(request: *const Request) -> Option<&'a bus::Request> {
    // SAFETY: the caller vouches that it is the start of one of these.
    unsafe { request.cast::<OwnedRequest>().as_ref() }.map(|it| &it.1.0)
}

/// Begins to listen for servers. Keep it open, since a new one listens for a quarter of a second before it chooses a
/// server. A NULL `config` stands for lineside_config_load(NULL, ...).
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_caller_open(
    config: Option<&Config>,
    caller: Option<&mut MaybeUninit<*mut Caller>>,
) -> Status {
    guard(|| {
        let caller = required("caller", caller)?.write(std::ptr::null_mut());
        *caller = Box::into_raw(Box::new(Caller(bus::Caller::open(&config::given_or_usual(config)?)?)));
        Ok(())
    })
}

/// Sends a request of up to LINESIDE_MAX_REQUEST_BYTES to the publisher that serves `topic`, and waits for what comes of it.
/// It is handed to an application at most once, and not after `timeout_ns`. If this fails, nothing was sent.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_call(
    caller: Option<&Caller>,
    topic: *const c_char,
    payload: *const c_void,
    payload_size: usize,
    timeout_ns: u64,
    answer: Option<&mut MaybeUninit<*mut Answer>>,
) -> Status {
    guard(|| {
        let answer = required("answer", answer)?.write(std::ptr::null_mut());
        // SAFETY: the header's contract.
        let (topic, payload) = unsafe { (text("topic", topic)?, array("payload", payload.cast(), payload_size)?) };
        let outcome = required("caller", caller)?.0.request(topic, payload, Duration::from_nanos(timeout_ns))?;
        let (kind, reason, reply) = match &outcome {
            bus::Answer::Reply(reply) => (AnswerKind::LINESIDE_ANSWER_REPLY, "", Some(reply)),
            bus::Answer::NotDelivered(reason) => (AnswerKind::LINESIDE_ANSWER_NOT_DELIVERED, reason.name(), None),
            bus::Answer::Unknown => (AnswerKind::LINESIDE_ANSWER_UNKNOWN, "", None),
        };
        let bytes = reply.map(|it| &it.payload).filter(|it| !it.is_empty());
        let view = Answer {
            kind,
            reason: lend(reason),
            payload: bytes.map_or(c"".as_ptr().cast(), |it| it.as_ptr().cast()),
            payload_size: bytes.map_or(0, Vec::len),
            publisher: lend(reply.map_or("", |it| &it.publisher)),
            epoch: reply.map_or(0, |it| it.epoch.0),
        };
        *answer = Box::into_raw(Box::new(Owned(view, outcome))).cast();
        Ok(())
    })
}

/// Releases an answer. NULL is allowed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_answer_free(answer: *mut Answer) {
    // SAFETY: the header's contract.
    unsafe { release(answer.cast::<Owned<Answer, bus::Answer>>()) }
}

/// Releases a caller. NULL is allowed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_caller_close(caller: *mut Caller) {
    // SAFETY: the header's contract.
    unsafe { release(caller) }
}

/// Takes requests for the topics that match `patterns`, which have spaces between them. The server has a thread of its
/// own, and takes one of `unicast_ports`. That of a member takes requests only while the member is level with its source.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_serve(
    publisher: Option<&Publisher>,
    patterns: *const c_char,
    server: Option<&mut MaybeUninit<*mut Server>>,
) -> Status {
    guard(|| {
        let server = required("server", server)?.write(std::ptr::null_mut());
        // SAFETY: the header's contract.
        let patterns = unsafe { text("patterns", patterns) }?;
        *server = Box::into_raw(Box::new(Server(required("publisher", publisher)?.0.serve(patterns)?)));
        Ok(())
    })
}

/// Hands over the next request, or waits up to `timeout_ns` for one (for ever, if it is negative). `request` is set to
/// NULL if the time ran out or a signal arrived. Once the publisher has closed, it gives LINESIDE_SYSTEM_ERROR.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_receive(
    server: Option<&Server>,
    timeout_ns: i64,
    request: Option<&mut MaybeUninit<*mut Request>>,
) -> Status {
    guard(|| {
        let request = required("request", request)?.write(std::ptr::null_mut());
        if let Some(taken) = required("server", server)?.0.receive(timeout(timeout_ns))? {
            let (caller, payload) = (taken.caller().to_string(), taken.payload());
            let (topic, payload_size) = (lend(taken.topic()), payload.len());
            let view = Request { topic, payload: payload.as_ptr().cast(), payload_size, caller: lend(&caller) };
            *request = Box::into_raw(Box::<OwnedRequest>::new(Owned(view, (taken, caller)))).cast();
        }
        Ok(())
    })
}

/// For your own event loop: a descriptor that is readable while a request waits. Do not read or close it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_server_fd(server: Option<&Server>, fd: Option<&mut MaybeUninit<c_int>>) -> Status {
    guard(|| {
        required("fd", fd)?.write(required("server", server)?.0.as_fd().as_raw_fd());
        Ok(())
    })
}

/// How long a request's deadline is still sure not to pass. Once this is 0, its caller may have given up.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_time_left_ns(request: *const Request) -> u64 {
    // SAFETY: the header's contract.
    unsafe { owner(request) }.map_or(0, |it| nanos(it.time_left()))
}

/// Sends the reply, of up to LINESIDE_MAX_REQUEST_BYTES. Only the first counts. Success does not mean that the caller is
/// still there to get it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_reply(
    request: *const Request,
    payload: *const c_void,
    payload_size: usize,
) -> Status {
    guard(|| {
        // SAFETY: the header's contract.
        let (request, payload) = unsafe { (owner(request), array("payload", payload.cast(), payload_size)?) };
        Ok(required("request", request)?.reply(payload)?)
    })
}

/// Releases a request. If it has had no reply, its caller gets LINESIDE_ANSWER_UNKNOWN. NULL is allowed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_request_free(request: *mut Request) {
    // SAFETY: the header's contract.
    unsafe { release(request.cast::<OwnedRequest>()) }
}

/// Refuses the requests that wait, stays for up to a second while those that were handed over get their replies, and
/// releases the server. NULL is allowed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_server_close(server: *mut Server) {
    // SAFETY: the header's contract.
    unsafe { release(server) }
}

/// `pointer` must be null, or a box that is not used again.
unsafe fn release<T>(pointer: *mut T) {
    guard(|| {
        // SAFETY: the caller vouches for it.
        drop((!pointer.is_null()).then(|| unsafe { Box::from_raw(pointer) }));
        Ok(())
    });
}
