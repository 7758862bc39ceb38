//! A figure that varies with the dice is judged over many seeds, so that no change to the protocol fails by bad luck.

/// One figure from each seed, in rising order.
#[derive(Debug)]
pub struct Figures(Vec<f64>);

impl Figures {
    pub fn over_seeds(seeds: u64, figure: impl FnMut(u64) -> f64) -> Self {
        let mut figures: Vec<_> = (1..=seeds).map(figure).collect();
        figures.sort_by(f64::total_cmp);
        // With `--show-output`, this tells how much room a limit has.
        println!("{figures:.4?}");
        Self(figures)
    }

    pub fn median(&self) -> f64 {
        self.0[self.0.len() / 2]
    }

    pub fn mean(&self) -> f64 {
        self.0.iter().sum::<f64>() / self.0.len() as f64
    }

    pub fn worst(&self) -> f64 {
        self.0[self.0.len() - 1]
    }
}
