//! A symbol can travel as two frames. A short frame is less often spoilt by a host that its sender cannot hear.

/// One half of a symbol's bytes. Each half has a code of its own, so a chunk needs enough of both, under any numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Half {
    First,
    Second,
}

impl Half {
    pub const BOTH: [Self; 2] = [Self::First, Self::Second];

    /// The longest datagram that holds a half.
    pub const DATAGRAM: usize = 754;

    /// The halves of the symbol with this number, in the order of sending. A frame's place in its spell affects its chance,
    /// so the order follows no period that spells could share.
    pub fn in_order(number: u16) -> [Self; 2] {
        if number.count_ones().is_multiple_of(2) { Self::BOTH } else { [Self::Second, Self::First] }
    }
}
