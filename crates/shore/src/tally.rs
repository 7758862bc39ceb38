//! Counts of boats that are down, and whether one count is worse than another.

/// How many boats are down, of how many.
#[derive(Clone, Copy)]
pub(crate) struct Tally {
    pub down: usize,
    pub boats: usize,
}

impl Tally {
    pub fn new(down: usize, boats: usize) -> Self {
        Self { down, boats }
    }

    pub fn plus(self, other: Self) -> Self {
        Self::new(self.down + other.down, self.boats + other.boats)
    }

    /// The same boats, with so many of those that are down taken to be well.
    pub fn forgiving(self, boats: usize) -> Self {
        Self::new(self.down.saturating_sub(boats), self.boats)
    }

    /// Whether more than one boat in `parts` is down.
    pub fn exceeds_one_in(self, parts: usize) -> bool {
        self.down * parts > self.boats
    }

    /// More are down than the others' rate explains, by two standard deviations of such a count. Without that
    /// margin, liars spread over the whole fleet hold up every stage that has a few more than its share of them.
    pub fn stands_out(self, others: Self) -> bool {
        let expected = (others.down * self.boats) as f64 / others.boats.max(1) as f64;
        self.down as f64 > expected + 2.0 * expected.sqrt()
    }

    /// Fisher's exact test: the chance that this group has at least so many of all the boats that are down.
    pub fn chance(self, others: Self) -> f64 {
        if self.down == 0 {
            return 1.0;
        }
        let all = self.plus(others);
        let mut ln_factorial = vec![0.0];
        (1..=all.boats).for_each(|n| ln_factorial.push(ln_factorial[n - 1] + (n as f64).ln()));
        let ln_choose = |n: usize, k: usize| ln_factorial[n] - ln_factorial[k] - ln_factorial[n - k];
        let ways = |k| ln_choose(self.boats, k) + ln_choose(others.boats, all.down - k);
        (self.down..=self.boats.min(all.down)).map(|k| (ways(k) - ln_choose(all.boats, all.down)).exp()).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::Tally;

    #[test]
    fn fisher_agrees_with_the_lady_tasting_tea() {
        assert!((Tally::new(4, 4).chance(Tally::new(0, 4)) - 1.0 / 70.0).abs() < 1e-12);
        assert!((Tally::new(3, 4).chance(Tally::new(1, 4)) - 17.0 / 70.0).abs() < 1e-12);
    }
}
