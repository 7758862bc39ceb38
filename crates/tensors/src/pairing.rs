//! Finds the tensor of the base that each tensor of a new model was made from.
//!
//! Names mislead: exporters number the tensors that have no name, and libraries add prefixes. So a partner is, in turn,
//! a tensor with the very same numbers, the namesake if its numbers are alike, any tensor whose numbers are alike, and
//! the namesake whatever its numbers.

use std::collections::{BTreeMap, VecDeque};

use driftnet_release::{ModelSource, View};

use crate::{Tensor, likeness::Sample};

/// Tuning moves a sample by a few hundredths of this scale, and chance brings none so near.
const ALIKE: f64 = 0.4;

/// A tensor is compared with at most this many for each of its sides, so that the time stays linear in huge models.
const MOST_CANDIDATES: usize = 512;

pub(crate) struct Partner {
    /// Which of the base's tensors it is.
    pub old: usize,
    /// `None` for a new tensor of varints, and for a partner that is a mere guess.
    pub view: Option<View>,
}

pub(crate) fn partners(
    (old, base): (&[Tensor], &dyn ModelSource),
    (new, model): (&[Tensor], &dyn ModelSource),
) -> Vec<Option<Partner>> {
    let search = Search::new(old, base);
    let mut namesakes = queues(old.iter().map(|tensor| &tensor.name).enumerate());
    let mut partners = Vec::new();
    for (place, tensor) in new.iter().enumerate() {
        let namesake = namesakes.get_mut(&tensor.name).and_then(VecDeque::pop_front);
        let alike = Sample::of(tensor, model).and_then(|sample| {
            let others = || search.candidates(tensor, place * old.len() / new.len());
            let same =
                search.ways(tensor, namesake.into_iter().chain(others())).find(|&(_, view, theirs)| {
                    sample.equals(theirs, view.is_transposed)
                        && tensor.equals(view, base, model).unwrap_or(false)
                });
            same.map(|(old, view, _)| Partner { old, view: Some(view) })
                .or_else(|| search.nearest(tensor, &sample, namesake))
                .or_else(|| search.nearest(tensor, &sample, others()))
        });
        partners.push(alike.or_else(|| by_name(namesake?, old, tensor)));
    }
    guess_the_rest(old, new, &mut partners);
    partners
}

/// A namesake of the same size is read in the new tensor's shape. One of another size counts only if likeness cannot be judged.
fn by_name(number: usize, old: &[Tensor], new: &Tensor) -> Option<Partner> {
    let (namesake, view) = (&old[number], view(&old[number], new, false));
    let view = match namesake.count() == new.count() {
        true => view.map(|view| View { old: view.new, ..view }),
        false => view.filter(|view| view.precision().is_none()),
    };
    (view.is_some() || layout(namesake) == layout(new)).then_some(Partner { old: number, view })
}

/// Pairs the tensors that are left in order, where their sizes agree.
fn guess_the_rest(old: &[Tensor], new: &[Tensor], partners: &mut [Option<Partner>]) {
    let mut is_used = vec![false; old.len()];
    partners.iter().flatten().for_each(|partner| is_used[partner.old] = true);
    let mut unused = queues(old.iter().map(layout).enumerate().filter(|(number, _)| !is_used[*number]));
    for (tensor, partner) in new.iter().zip(partners).filter(|(_, partner)| partner.is_none()) {
        let next = unused.get_mut(&layout(tensor)).and_then(VecDeque::pop_front);
        *partner = next.map(|old| Partner { old, view: None });
    }
}

fn layout(tensor: &Tensor) -> impl Ord + use<> {
    (tensor.kind.width, tensor.count(), tensor.varints.is_some())
}

pub(crate) fn queues<K: Ord>(keys: impl Iterator<Item = (usize, K)>) -> BTreeMap<K, VecDeque<usize>> {
    let mut queues = BTreeMap::<K, VecDeque<usize>>::new();
    keys.for_each(|(number, key)| queues.entry(key).or_default().push_back(number));
    queues
}

fn view(old: &Tensor, new: &Tensor, is_transposed: bool) -> Option<View> {
    let is_alike = new.precision().is_some() || old.kind.width == new.kind.width;
    old.view(new.matrix()?, new.precision(), is_transposed).filter(|_| is_alike && new.varints.is_none())
}

/// Whether the two share half of the smaller one's places. A few numbers in a corner can be alike by chance.
fn overlaps_enough(view: &View) -> bool {
    let area = |[rows, columns]: [u32; 2]| u64::from(rows) * u64::from(columns);
    area([0, 1].map(|axis| view.old[axis].min(view.new[axis]))) >= area(view.old).min(area(view.new)) / 2
}

/// The base's tensors, arranged for a search by likeness.
struct Search<'a> {
    old: &'a [Tensor],
    samples: Vec<Option<Sample>>,
    by_side: BTreeMap<Side, VecDeque<usize>>,
}

/// The length of an axis, and whether its tensor is a vector.
type Side = (u32, bool);

fn sides(tensor: &Tensor) -> Vec<Side> {
    match tensor.matrix() {
        None => Vec::new(),
        Some([rows, columns]) if rows == 1 || rows == columns => vec![(columns, rows == 1)],
        Some([rows, columns]) => vec![(rows, false), (columns, false)],
    }
}

impl<'a> Search<'a> {
    fn new(old: &'a [Tensor], base: &dyn ModelSource) -> Self {
        let numbered = |(number, tensor)| sides(tensor).into_iter().map(move |side| (number, side));
        let samples = old.iter().map(|tensor| Sample::of(tensor, base)).collect();
        Self { old, samples, by_side: queues(old.iter().enumerate().flat_map(numbered)) }
    }

    /// The tensors that have a side as long as one of this tensor's, and lie around the number `near`.
    fn candidates(&self, tensor: &Tensor, near: usize) -> impl Iterator<Item = usize> {
        sides(tensor).into_iter().filter_map(|side| self.by_side.get(&side)).flat_map(move |all| {
            let first = all.partition_point(|&number| number < near).saturating_sub(MOST_CANDIDATES / 2);
            all.range(first.min(all.len().saturating_sub(MOST_CANDIDATES))..).take(MOST_CANDIDATES).copied()
        })
    }

    /// Each way to line up one of these old tensors with the new one, with that tensor's number and sample.
    fn ways(
        &self,
        new: &Tensor,
        among: impl IntoIterator<Item = usize>,
    ) -> impl Iterator<Item = (usize, View, &Sample)> {
        among.into_iter().flat_map(|old| [(old, false), (old, true)]).filter_map(
            move |(old, is_transposed)| {
                let view = view(&self.old[old], new, is_transposed).filter(overlaps_enough)?;
                Some((old, view, self.samples[old].as_ref()?))
            },
        )
    }

    fn nearest(
        &self,
        new: &Tensor,
        sample: &Sample,
        among: impl IntoIterator<Item = usize>,
    ) -> Option<Partner> {
        let alike = self.ways(new, among).filter_map(|(old, view, theirs)| {
            let distance = sample.distance(theirs, view.is_transposed);
            // Positive floats are in the order of their bits.
            let rank = (distance.to_bits(), view.old != view.new);
            (distance < ALIKE).then_some((rank, Partner { old, view: Some(view) }))
        });
        alike.min_by_key(|(rank, _)| *rank).map(|(_, partner)| partner)
    }
}
