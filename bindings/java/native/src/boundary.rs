//! What crosses between Java and Rust besides data: handles one way, and errors and panics the other.

use std::any::Any;
use std::marker::PhantomData;

use jni::errors::{ErrorPolicy, JniError, ThrowRuntimeExAndDefault};
use jni::strings::JNIString;
use jni::sys::jlong;
use jni::{Env, EnvUnowned, jni_str};
use lineside::{Error, ProtocolError};

/// A `Box<T>` that Java keeps as a `long`. `Handle.java` lends it to one call at a time, and never after closing it.
#[repr(transparent)]
pub struct Handle<T>(jlong, PhantomData<T>);

impl<T: Send> Handle<T> {
    pub fn create(value: T) -> jlong {
        Box::into_raw(Box::new(value)) as jlong
    }

    pub fn get(&mut self) -> &mut T {
        // SAFETY: only Java can supply a `Handle`; it came from `create`, and this call has it to itself.
        unsafe { &mut *(self.0 as *mut T) }
    }

    pub fn close(self) {
        drop(self.take());
    }

    pub fn take(self) -> T {
        // SAFETY: as in `get`, and Java has forgotten the address.
        *unsafe { Box::from_raw(self.0 as *mut T) }
    }
}

pub type Result<T> = std::result::Result<T, Failure>;

pub enum Failure {
    Bus(Error),
    Jvm(jni::errors::Error),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Bus(error)
    }
}

impl From<jni::errors::Error> for Failure {
    fn from(error: jni::errors::Error) -> Self {
        Self::Jvm(error)
    }
}

/// Runs the body of a native method. If it fails or panics, Java gets an exception.
pub fn guard<'a, T: Default + 'a>(mut env: EnvUnowned<'a>, body: impl FnOnce(&mut Env<'a>) -> Result<T>) -> T {
    env.with_env(body).resolve::<Throw>()
}

struct Throw;

impl<T: Default> ErrorPolicy<T, Failure> for Throw {
    type Captures<'local: 'method, 'method> = ();

    fn on_error<'local: 'method, 'method>(env: &mut Env<'local>, _: &mut (), failure: Failure) -> JniResult<T> {
        let error = match failure {
            Failure::Bus(error) => error,
            Failure::Jvm(jni::errors::Error::JniCall(JniError::NoMemory)) => {
                let _exception_is_pending =
                    env.throw_new(jni_str!("java/lang/OutOfMemoryError"), jni_str!("Java heap space"));
                return Ok(T::default());
            }
            Failure::Jvm(error) => return ThrowRuntimeExAndDefault::on_error(env, &mut (), error),
        };
        let class = match error {
            Error::Protocol(ProtocolError::WindowFull { .. }) | Error::MemoryLimit { .. } => {
                jni_str!("org/lineside/WindowFullException")
            }
            Error::Protocol(ProtocolError::StateFull { .. }) => jni_str!("org/lineside/StateFullException"),
            Error::Io { .. } => jni_str!("java/io/IOException"),
            Error::CannotSend { .. } | Error::Closed { .. } | Error::Forked => {
                jni_str!("java/lang/IllegalStateException")
            }
            _ => jni_str!("java/lang/IllegalArgumentException"),
        };
        let _exception_is_pending = env.throw_new(class, JNIString::new(error.to_string()));
        Ok(T::default())
    }

    fn on_panic<'local: 'method, 'method>(env: &mut Env<'local>, _: &mut (), why: Box<dyn Any + Send>) -> JniResult<T> {
        <ThrowRuntimeExAndDefault as ErrorPolicy<T, Error>>::on_panic(env, &mut (), why)
    }
}

type JniResult<T> = jni::errors::Result<T>;
