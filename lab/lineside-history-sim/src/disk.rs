//! A folder in memory, which can lose power, fill up, fail, rot, and come back old or empty.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex, MutexGuard};

use lineside_history::{Disk, File, Stamp};
use rand::Rng;

/// Power is lost in pieces of this size, in any order.
const SECTOR_BYTES: usize = 64;

/// All its clones are the same folder.
#[derive(Clone, Default)]
pub struct SimulatedDisk(Arc<Mutex<State>>);

#[derive(Clone, Default)]
struct State {
    files: Vec<Contents>,
    listing: Listing,
    synced_listing: Listing,
    inode: u64,
    changes: i64,
    is_full: bool,
    is_failing: bool,
    lies_about_syncs: bool,
    /// Calls that will yet succeed before the power goes.
    calls_left: Option<u32>,
}

#[derive(Clone, Default)]
struct Listing {
    names: BTreeMap<String, usize>,
    changed_at: i64,
}

#[derive(Clone, Default)]
struct Contents {
    cached: Vec<u8>,
    synced: Vec<u8>,
}

struct Handle(SimulatedDisk, usize);

impl SimulatedDisk {
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }

    fn change(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.state();
        if let Some(left) = &mut state.calls_left {
            *left = left.checked_sub(1).ok_or(ErrorKind::BrokenPipe)?;
        }
        Ok(state)
    }

    /// Writes stop half way, and no file can be made.
    pub fn set_full(&self, is_full: bool) {
        self.state().is_full = is_full;
    }

    /// Syncs fail, and drop what they should have kept.
    pub fn set_failing(&self, is_failing: bool) {
        self.state().is_failing = is_failing;
    }

    /// Spoils it: syncs succeed, and keep nothing.
    pub fn lie_about_syncs(&self) {
        self.state().lies_about_syncs = true;
    }

    /// After so many more calls, nothing changes until it is [restarted](Self::restart).
    pub fn stop_after(&self, calls: u32) {
        self.state().calls_left = Some(calls);
    }

    /// Its process has died, and the kernel has not.
    pub fn restart(&self) {
        self.state().calls_left = None;
    }

    /// Keeps what was synced, and any pieces of the rest.
    pub fn lose_power(&self, dice: &mut impl Rng) {
        let state = &mut *self.state();
        for file in state.files.iter_mut().filter(|it| it.cached != it.synced) {
            let (shortest, longest) =
                (file.cached.len().min(file.synced.len()), file.cached.len().max(file.synced.len()));
            file.synced.resize(dice.random_range(shortest..=longest), 0);
            for (kept, cached) in file.synced.chunks_mut(SECTOR_BYTES).zip(file.cached.chunks(SECTOR_BYTES)) {
                let len = if dice.random_bool(0.8) { kept.len().min(cached.len()) } else { 0 };
                kept[..len].copy_from_slice(&cached[..len]);
            }
            file.cached.clone_from(&file.synced);
        }
        if dice.random() {
            state.synced_listing = state.listing.clone();
        }
        state.listing = state.synced_listing.clone();
    }

    /// Changes one byte.
    pub fn rot(&self, dice: &mut impl Rng) {
        let state = &mut *self.state();
        let chosen = state.listing.names.values().nth(dice.random_range(0..=state.listing.names.len()));
        if let Some(file) =
            chosen.map(|&it| &mut state.files[it]).filter(|it| !it.synced.is_empty() && it.cached == it.synced)
        {
            let offset = dice.random_range(0..file.synced.len());
            file.synced[offset] ^= 0x80;
            file.cached[offset] ^= 0x80;
        }
    }

    /// Another folder with the same files, as from a backup.
    pub fn copy(&self, inode: u64) -> Self {
        Self(Arc::new(Mutex::new(State { inode, calls_left: None, ..self.state().clone() })))
    }

    /// Whether nothing has ever used it.
    pub fn is_new(&self) -> bool {
        self.state().listing.changed_at == 0
    }

    /// What its files take.
    pub fn bytes(&self) -> usize {
        let state = self.state();
        state.listing.names.values().map(|&it| state.files[it].cached.len()).sum()
    }
}

impl State {
    fn note_change(&mut self) {
        self.changes += 1;
        self.listing.changed_at = self.changes;
    }
}

impl Disk for SimulatedDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.state().listing.names.keys().cloned().collect())
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(Handle(self.clone(), *self.state().listing.names.get(name).ok_or(ErrorKind::NotFound)?)))
    }

    fn edit(&self, name: &str, is_new: bool) -> io::Result<Box<dyn File>> {
        if is_new {
            let state = &mut *self.change()?;
            if state.is_full || state.listing.names.contains_key(name) {
                return Err(ErrorKind::StorageFull.into());
            }
            state.listing.names.insert(name.to_owned(), state.files.len());
            state.files.push(Contents::default());
            state.note_change();
        }
        self.open(name)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = self.change()?;
        state.listing.names.remove(name).ok_or(ErrorKind::NotFound)?;
        state.note_change();
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.change().map(|mut state| state.synced_listing = state.listing.clone())
    }

    fn stamp(&self) -> io::Result<Stamp> {
        let state = self.state();
        Ok((state.inode, state.listing.changed_at, 0))
    }

    fn touch(&self) -> io::Result<()> {
        self.change().map(|mut state| state.note_change())
    }
}

impl File for Handle {
    fn size(&self) -> io::Result<u64> {
        Ok(self.0.state().files[self.1].cached.len() as u64)
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (state, offset) = (self.0.state(), offset as usize);
        buffer.copy_from_slice(
            state.files[self.1].cached.get(offset..offset + buffer.len()).ok_or(ErrorKind::UnexpectedEof)?,
        );
        Ok(())
    }

    fn write(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.0.change()?;
        let (is_full, offset) = (state.is_full, offset as usize);
        let (bytes, cached) = (&bytes[..bytes.len() / (1 + usize::from(is_full))], &mut state.files[self.1].cached);
        cached.resize(cached.len().max(offset + bytes.len()), 0);
        cached[offset..][..bytes.len()].copy_from_slice(bytes);
        if is_full { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn truncate(&mut self, size: u64) -> io::Result<()> {
        self.0.change().map(|mut state| state.files[self.1].cached.resize(size as usize, 0))
    }

    fn sync(&mut self) -> io::Result<()> {
        let state = &mut *self.0.change()?;
        let file = &mut state.files[self.1];
        if state.is_failing {
            file.cached.iter_mut().skip(file.synced.len()).for_each(|byte| *byte = 0);
            return Err(io::Error::other("the disk has failed"));
        }
        if !state.lies_about_syncs {
            file.synced.clone_from(&file.cached);
        }
        Ok(())
    }
}
