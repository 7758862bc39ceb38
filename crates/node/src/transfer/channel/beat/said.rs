//! A figure that a neighbour keeps repeating. Any one frame may have been altered, so the middle of the last three
//! counts.

#[derive(Clone, Copy)]
pub(super) struct Said<T>([T; 3]);

impl<T: Copy + Ord> Said<T> {
    pub fn new(figure: T) -> Self {
        Self([figure; 3])
    }

    pub fn hear(&mut self, figure: T) {
        self.0 = [figure, self.0[0], self.0[1]];
    }

    pub fn get(&self) -> T {
        let [a, b, c] = self.0;
        a.min(b).max(a.max(b).min(c))
    }
}
