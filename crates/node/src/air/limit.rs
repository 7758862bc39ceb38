//! How much of a radio's time deliveries may take just now. The config's cap is fixed, and the limit varies beneath it.

use driftnet_base::LEAST_SHARE;

pub(super) struct Limit {
    /// The config's `radio.share`.
    cap: f64,
    /// What other traffic leaves.
    pub room: f64,
    /// What an operator has ordered, while that order lasts. An order for all of the air overrides `room`.
    pub order: Option<f64>,
}

impl Limit {
    pub fn new(cap: f64) -> Self {
        Self { cap, room: 1.0, order: None }
    }

    /// It is never under the least cap, so every boat still catches up.
    pub fn share(&self) -> f64 {
        let wanted = match self.order {
            Some(1.0..) => 1.0,
            order => self.room.min(order.unwrap_or(1.0)),
        };
        wanted.max(LEAST_SHARE).min(self.cap)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn share(cap: f64, room: f64, order: Option<f64>) -> f64 {
        Limit { cap, room, order }.share()
    }

    #[test]
    fn the_lowest_word_counts_down_to_the_least_cap() {
        assert_eq!(
            [share(0.5, 0.7, None), share(1.0, 0.7, Some(0.8)), share(1.0, 0.7, Some(0.4))],
            [0.5, 0.7, 0.4]
        );
        assert_eq!([share(1.0, 0.0, None), share(1.0, 1.0, Some(0.0))], [LEAST_SHARE; 2]);
    }

    #[test]
    fn an_order_for_all_the_air_overrides_other_traffic_but_not_the_cap() {
        assert_eq!([share(1.0, 0.3, Some(1.0)), share(0.6, 0.3, Some(1.0))], [1.0, 0.6]);
    }
}
