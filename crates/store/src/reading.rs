//! What a read of stored state can tell. "I could not read it" is never "there is none".

use std::io::{self, ErrorKind};

/// One error from a disk is not taken for its answer.
const TRIES: usize = 3;

/// There is no default and no way to an `Option`, so that each caller must say what it does about `Unknown`.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use]
pub enum Reading<T> {
    Found(T),
    /// The disk answered that there is no such file.
    Absent,
    /// The disk failed or did not answer, or the file is corrupt. The text says which.
    Unknown(String),
}

impl<T> Reading<T> {
    /// Looks a few times before it believes an error.
    pub fn of(look: impl Fn() -> io::Result<T>) -> Self {
        let look = || match look() {
            Ok(found) => Self::Found(found),
            Err(error) if error.kind() == ErrorKind::NotFound => Self::Absent,
            Err(error) => Self::Unknown(error.to_string()),
        };
        (1..TRIES).fold(look(), |seen, _| if seen.is_unknown() { look() } else { seen })
    }

    /// For a disk that has not answered in time.
    pub fn unanswered() -> Self {
        Self::Unknown("the disk does not answer".into())
    }

    pub fn is_unknown(&self) -> bool {
        matches!(self, Self::Unknown(_))
    }

    /// What `parse` refuses is corrupt, and so may have been anything.
    pub fn parse<U>(self, parse: impl FnOnce(T) -> Option<U>) -> Reading<U> {
        match self {
            Self::Found(found) => {
                parse(found).map_or(Reading::Unknown("it is corrupt".into()), Reading::Found)
            }
            Self::Absent => Reading::Absent,
            Self::Unknown(why) => Reading::Unknown(why),
        }
    }

    /// What two copies say together. A sound one answers, and of two the one that ranks higher, or else this one.
    /// The state is absent only if both are.
    pub fn or_copy<K: Ord>(self, copy: Self, rank: impl Fn(&T) -> K) -> Self {
        match (self, copy) {
            (Self::Found(own), Self::Found(copy)) if rank(&copy) > rank(&own) => Self::Found(copy),
            (Self::Found(sound), _) | (_, Self::Found(sound)) => Self::Found(sound),
            (Self::Unknown(why), _) | (_, Self::Unknown(why)) => Self::Unknown(why),
            (Self::Absent, Self::Absent) => Self::Absent,
        }
    }

    /// For a caller that fails unless it knows. `None` means absent.
    pub fn known(self) -> io::Result<Option<T>> {
        match self {
            Self::Found(found) => Ok(Some(found)),
            Self::Absent => Ok(None),
            Self::Unknown(why) => Err(io::Error::other(why)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Reading::{self, Absent, Found};

    #[test]
    fn a_sound_copy_answers_and_only_two_absent_ones_mean_none() {
        let unknown = Reading::unanswered;
        let cases = [
            (Found(1), Found(2), Found(2)),
            (Found(1), Absent, Found(1)),
            (Found(1), unknown(), Found(1)),
            (Absent, unknown(), unknown()),
            (Absent, Absent, Absent),
        ];
        for (one, other, together) in cases {
            assert_eq!(one.clone().or_copy(other.clone(), |&it| it), together);
            assert_eq!(other.or_copy(one, |&it| it), together);
        }
    }
}
