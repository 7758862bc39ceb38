//! Two copies of the fleet's folder, or a thief with a root key, can sign two amendments for one place. The chain then has
//! two branches, and each station follows the one that it heard first.

use bytes::Bytes;

use crate::{Amendment, Content, Record, RecordId, Trust, Verified, signed};

/// A thief of a retired root key can sign a branch of any length. This is room for 200 revocations among 1,000 boats.
const MOST_BYTES: usize = 8 << 20;

/// Amendments that contradict a station's own. They are verified link by link from the place where the two part, and
/// the station believes none of them.
#[derive(Clone, Debug)]
pub struct Branch {
    trust: Trust,
    amendments: Vec<Verified<Record>>,
}

impl Branch {
    /// Adds an amendment to the branch that is being `followed`, or begins another with it. Returns whether it did either.
    pub fn follow(followed: &mut Option<Self>, own: &Trust, bytes: &Bytes) -> bool {
        let Ok(Amendment { place, .. }) = signed::peek(bytes) else { return false };
        followed.take_if(|branch| own.fork_with(&branch.trust).is_none());
        if let Some(branch) = followed.as_mut()
            && let Ok(record) = branch.trust.verify(bytes.clone())
        {
            return branch.add(record);
        }
        let mut new = Self { trust: own.before(place), amendments: Vec::new() };
        let is_begun = new.trust.verify(bytes.clone()).is_ok_and(|record| new.add(record))
            && own.fork_with(&new.trust).is_some();
        if is_begun {
            *followed = Some(new);
        }
        is_begun
    }

    fn add(&mut self, record: Verified<Record>) -> bool {
        let has_room = self.amendments.iter().map(|it| it.bytes.len()).sum::<usize>() < MOST_BYTES;
        let is_new = has_room && matches!(record.content, Content::Amendment(_)) && self.trust.amend(&record);
        self.amendments.extend(is_new.then_some(record));
        is_new
    }

    /// What a station on this branch believes, but for the declarations.
    pub fn trust(&self) -> &Trust {
        &self.trust
    }

    /// Those after the fork, oldest first. There is at least one.
    pub fn amendments(&self) -> &[Verified<Record>] {
        &self.amendments
    }
}

impl Trust {
    /// The names of the amendments, oldest first.
    pub fn links(&self) -> impl ExactSizeIterator<Item = RecordId> {
        self.chain.iter().map(|&(id, _)| id)
    }

    /// The first place for which the two chains have different amendments.
    pub fn fork_with(&self, other: &Self) -> Option<u32> {
        self.links().zip(other.links()).position(|(own, others)| own != others).map(|place| place as u32)
    }

    /// The chain as it was before the amendment at this place, with no declarations.
    pub fn before(&self, place: u32) -> Self {
        let mut earlier = self.clone();
        earlier.chain.truncate(place as usize);
        earlier.declared.clear();
        earlier
    }
}
