//! Counts of boats that are unhealthy, and whether one count is worse than another.

/// How many boats are unhealthy, of how many.
#[derive(Clone, Copy)]
pub(crate) struct Tally {
    pub unhealthy: usize,
    pub boats: usize,
}

impl Tally {
    pub fn new(unhealthy: usize, boats: usize) -> Self {
        Self { unhealthy, boats }
    }

    pub fn plus(self, other: Self) -> Self {
        Self::new(self.unhealthy + other.unhealthy, self.boats + other.boats)
    }

    /// The same boats, with so many of those that are unhealthy taken to be well.
    pub fn forgiving(self, boats: usize) -> Self {
        Self::new(self.unhealthy.saturating_sub(boats), self.boats)
    }

    /// Whether more than one boat in `parts` is unhealthy.
    pub fn exceeds_one_in(self, parts: usize) -> bool {
        self.unhealthy * parts > self.boats
    }

    /// More are unhealthy than the others' rate explains, by two standard deviations of such a count. Without that
    /// margin, liars spread over the whole fleet hold up every stage that has a few more than its share of them.
    pub fn stands_out(self, others: Self) -> bool {
        let expected = (others.unhealthy * self.boats) as f64 / others.boats.max(1) as f64;
        self.unhealthy as f64 > expected + 2.0 * expected.sqrt()
    }

    /// Fisher's exact test: the chance that this group has at least so many of all the boats that are unhealthy.
    pub fn chance(self, others: Self) -> f64 {
        if self.unhealthy == 0 {
            return 1.0;
        }
        let all = self.plus(others);
        let mut ln_factorial = vec![0.0];
        (1..=all.boats).for_each(|n| ln_factorial.push(ln_factorial[n - 1] + (n as f64).ln()));
        let ln_choose = |n: usize, k: usize| ln_factorial[n] - ln_factorial[k] - ln_factorial[n - k];
        let ways = |k| ln_choose(self.boats, k) + ln_choose(others.boats, all.unhealthy - k);
        (self.unhealthy..=self.boats.min(all.unhealthy))
            .map(|k| (ways(k) - ln_choose(all.boats, all.unhealthy)).exp())
            .sum()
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
