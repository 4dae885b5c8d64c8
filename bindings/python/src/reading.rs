//! How the events of a subscriber, or the updates of a watcher, reach a Python program.
//!
//! None is copied ahead. Each is taken from the library's own batch, which judges its freshness and age, at the moment that
//! the program reaches it. So the list from a poll begins as a claim to the events that waited, and is filled as it is read.

use std::any::Any;
use std::collections::VecDeque;

use lineside::{Moment, Readiness, WatchId};
use pyo3::prelude::*;
use pyo3::types::{PyList, PyWeakrefReference};

/// The attribute of a list that names whoever owes it items.
pub const RECEIVER: &str = "_receiver";

/// An event or update as a Python object.
pub struct Item {
    pub object: Py<PyAny>,
    /// It is of a kind that is put in ahead of those that wait.
    pub overtakes: bool,
    /// It may stand for any number of the events that waited.
    pub is_loss: bool,
    pub watch: Option<WatchId>,
}

#[derive(Clone, Copy)]
pub enum Part {
    /// The next, with any notice that is due before it.
    Judged,
    /// Only the notices that overtake.
    Overtaking,
    /// Once those have been taken: what the last poll found behind them.
    Overtaken,
}

pub trait Source: Any + Send {
    /// Begins a batch without waiting, and says whether it has anything.
    fn poll(&mut self, limit: usize) -> lineside::Result<bool>;
    /// How many items that batch has left.
    fn left(&mut self) -> usize;
    /// Takes up to so many of them. It runs no Python code.
    fn take(&mut self, py: Python<'_>, part: Part, most: usize, into: &mut VecDeque<Item>) -> PyResult<()>;
    fn readiness(&self) -> lineside::Result<Readiness>;
}

pub struct Reading {
    pub source: Box<dyn Source>,
    /// These come before all that the source has. Between calls they are notices that overtake: the library may withdraw
    /// those, and a list must know its length.
    pub drawn: VecDeque<Item>,
    claim: Option<Claim>,
}

/// What the latest list has yet to be given.
pub struct Claim {
    list: Py<PyWeakrefReference>,
    began_at: Moment,
    /// How many of the events that waited, and how many items in all if notices are put in.
    left: usize,
    room: usize,
    /// How many of those events are notices that have been drawn.
    notices: usize,
    /// The poll has returned it. Before that, an interrupt leaves all of it for the next poll.
    pub is_given: bool,
    /// A loop has begun, and what that does not reach is left for the next poll.
    pub is_looped: bool,
}

impl Reading {
    pub fn new(source: impl Source) -> Self {
        Self { source: Box::new(source), drawn: VecDeque::new(), claim: None }
    }

    pub fn source<S: Source>(&mut self) -> &mut S {
        (&mut *self.source as &mut dyn Any).downcast_mut().expect("each class has its own kind of source")
    }

    /// Says whether anything waits.
    pub fn poll(&mut self, limit: usize) -> lineside::Result<bool> {
        let has_more = self.source.poll(limit)?;
        if !has_more && !self.drawn.is_empty() {
            self.source.readiness()?.announce();
        }
        Ok(has_more || !self.drawn.is_empty())
    }

    /// Gives a list the claim to what the last poll found, and says whether that is anything.
    pub fn begin_list(&mut self, list: &Bound<'_, PyList>, limit: usize) -> PyResult<bool> {
        self.end_list(list.py())?;
        self.source.take(list.py(), Part::Overtaking, limit.saturating_sub(self.drawn.len()), &mut self.drawn)?;
        let left = limit.min(self.drawn.len() + self.source.left());
        if left > 0 {
            let list = PyWeakrefReference::new(list)?.unbind();
            self.claim = Some(Claim {
                list,
                began_at: Moment::now(),
                left,
                room: limit,
                notices: self.drawn.len(),
                is_given: false,
                is_looped: false,
            });
        }
        Ok(left > 0)
    }

    pub fn claim(&mut self) -> Option<&mut Claim> {
        self.claim.as_mut()
    }

    pub fn claim_of(&mut self, list: &Bound<'_, PyList>) -> Option<&mut Claim> {
        self.claim.as_mut().filter(|claim| claim.list(list.py()).is_some_and(|it| it.is(list)))
    }

    /// Adds up to so many items to a list. Says false if it is owed more, and the source must be polled for them.
    pub fn fill(&mut self, list: &Bound<'_, PyList>, mut most: usize) -> PyResult<bool> {
        let is_latest = self.claim_of(list).is_some();
        let Some(claim) = self.claim.as_mut().filter(|_| is_latest) else { return Ok(true) };
        while let wanted @ 1.. = most.min(claim.len()) {
            self.source.take(list.py(), Part::Judged, wanted.saturating_sub(self.drawn.len()), &mut self.drawn)?;
            if self.drawn.is_empty() {
                return Ok(false);
            }
            let ends =
                most == 1 && self.drawn[0].is_loss && claim.began_at.elapsed() >= lineside::Subscriber::LONGEST_BATCH;
            for item in self.drawn.drain(..wanted.min(self.drawn.len())) {
                claim.left -= usize::from(claim.notices > 0 || !item.overtakes);
                (most, claim.room, claim.notices) = (most - 1, claim.room - 1, claim.notices.saturating_sub(1));
                list.append(item.object)?;
            }
            // Or a slow loop would go on through newer events in place of those that are gone, and its screen never be drawn.
            if ends {
                claim.left = 0;
            }
        }
        if claim.len() == 0 {
            self.give_up(list)?;
        }
        Ok(true)
    }

    /// A list is owed no more. That may be because the rest has been withdrawn, or named in fewer notices.
    pub fn give_up(&mut self, list: &Bound<'_, PyList>) -> PyResult<()> {
        if self.claim_of(list).is_some() { self.take_claim(list.py()).map(drop) } else { Ok(()) }
    }

    /// The next item, for a program that takes them singly. It is `None` if the source must be polled.
    pub fn next(&mut self, py: Python<'_>) -> PyResult<Option<Py<PyAny>>> {
        self.end_list(py)?;
        if self.drawn.is_empty() {
            self.source.take(py, Part::Judged, 1, &mut self.drawn)?;
        }
        Ok(self.drawn.pop_front().map(|item| item.object))
    }

    /// A list over which no loop has begun gets all of its events, or if it has been thrown away, they go with it. The
    /// program may never read it, so any newer notice is kept for the next.
    pub fn end_list(&mut self, py: Python<'_>) -> PyResult<()> {
        let Some(claim) = self.take_claim(py)?.filter(Claim::is_unread) else { return Ok(()) };
        let mut items = VecDeque::from_iter(self.drawn.drain(..claim.len().min(self.drawn.len())));
        if items.len() < claim.len() {
            self.source.take(py, Part::Overtaking, usize::MAX, &mut self.drawn)?;
            self.source.take(py, Part::Overtaken, claim.len() - items.len(), &mut items)?;
        }
        claim.list(py).map_or(Ok(()), |list| items.into_iter().try_for_each(|item| list.append(item.object)))
    }

    /// Events that have been thrown away are no lag.
    pub fn end_dropped_list(&mut self, py: Python<'_>) -> PyResult<()> {
        if self.claim.as_ref().is_some_and(|it| it.list(py).is_none()) { self.end_list(py) } else { Ok(()) }
    }

    /// From then on its list is a plain one.
    fn take_claim(&mut self, py: Python<'_>) -> PyResult<Option<Claim>> {
        if let Some(list) = self.claim.as_ref().and_then(|claim| claim.list(py)) {
            list.setattr(RECEIVER, py.None())?;
        }
        Ok(self.claim.take())
    }
}

impl Claim {
    pub fn len(&self) -> usize {
        self.left.min(self.room)
    }

    fn is_unread(&self) -> bool {
        self.is_given && !self.is_looped
    }

    /// From now on a notice that is put in leaves the last event for the next poll, so the length stays true.
    pub fn fix_len(&mut self) -> usize {
        self.room = self.len();
        self.room
    }

    pub fn list<'py>(&self, py: Python<'py>) -> Option<Bound<'py, PyList>> {
        self.list.bind(py).upgrade()?.cast_into().ok()
    }
}
