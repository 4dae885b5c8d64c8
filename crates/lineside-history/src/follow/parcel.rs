//! An event that owns its text and payload, so that it can wait. Its memory is used again.

use lineside_proto::{Event, Instant};

/// No event has more pieces of text.
const MAX_TEXTS: usize = 4;

const MAX_SPARE: usize = 1024;
const MAX_SPARE_BYTES: usize = 4096;

#[derive(Debug)]
pub(super) struct Parcel {
    /// With empty text and no payload.
    pub shell: Event<'static>,
    /// When a message's age was true.
    pub at: Instant,
    text: String,
    lengths: [u16; MAX_TEXTS],
    payload: Vec<u8>,
}

impl Default for Parcel {
    fn default() -> Self {
        Self {
            shell: Event::Hearing,
            at: Instant::default(),
            text: String::new(),
            lengths: [0; _],
            payload: Vec::new(),
        }
    }
}

impl Parcel {
    #[inline]
    pub fn event(&self, now: Instant) -> Event<'_> {
        let (mut rest, mut lengths) = (self.text.as_str(), self.lengths.iter());
        let mut event = self.shell.map_text(&self.payload, |_| {
            let text;
            (text, rest) = rest.split_at(lengths.next().map_or(0, |&it| it.into()));
            text
        });
        if let Event::Message(message) = &mut event {
            message.age = message.age.saturating_add(now - self.at);
        }
        event
    }

    pub fn payload_bytes(&self) -> usize {
        self.payload.len()
    }

    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.text.capacity() + self.payload.capacity()
    }
}

#[derive(Debug, Default)]
pub(super) struct Spares(Vec<Parcel>);

impl Spares {
    #[inline(always)]
    pub fn pack(&mut self, now: Instant, event: Event<'_>) -> Parcel {
        let (mut parcel, mut count) = (self.0.pop().unwrap_or_default(), 0);
        parcel.text.clear();
        parcel.payload.clear();
        if let Event::Message(message) = event {
            parcel.payload.extend_from_slice(message.payload);
        }
        parcel.shell = event.map_text(&[], |text| {
            parcel.text.push_str(text);
            parcel.lengths[count] = text.len() as u16;
            count += 1;
            ""
        });
        parcel.at = now;
        parcel
    }

    #[inline]
    pub fn give_back(&mut self, parcel: Parcel) {
        if self.0.len() < MAX_SPARE && parcel.bytes() <= MAX_SPARE_BYTES {
            self.0.push(parcel);
        }
    }
}
