//! Says how each tensor of a new model follows from the base.

use std::ops::Range;

use driftnet_release::{Derived, Element, Hint, ModelSource, View};

use crate::{
    Found, Tensor, Unparsed, find, grids,
    note::Factors,
    pairing::{Partner, partners},
};

/// A tensor of a new model, and how it lines up with the one that it was made from.
pub struct Pair {
    pub tensor: Tensor,
    pub view: Option<View>,
    /// The place of the old tensor, if its bytes line up as they are.
    origin: Option<Range<u64>>,
    has_note: bool,
}

/// The tensors of `new` in order of place. Files that cannot be parsed give none.
pub fn pairs(base: &dyn ModelSource, new: &dyn ModelSource) -> Vec<Pair> {
    pair_up(base, new).0
}

/// Hints for [`pack`](driftnet_release::pack), and the files of either model that gave none.
pub fn hints(base: &dyn ModelSource, new: &dyn ModelSource) -> (Vec<Hint>, Vec<Unparsed>) {
    let (pairs, unparsed) = pair_up(base, new);
    (pairs.into_iter().map(|pair| hint(pair, base, new)).collect(), unparsed)
}

fn pair_up(base: &dyn ModelSource, new: &dyn ModelSource) -> (Vec<Pair>, Vec<Unparsed>) {
    let (mut old, Found { tensors, notes, unparsed }) = (find(base), find(new));
    let (factors, partners) = (Factors::read(new, &notes), partners((&old.tensors, base), (&tensors, new)));
    let pair = |(tensor, partner): (Tensor, Option<Partner>)| {
        let view = partner.as_ref().and_then(|partner| partner.view);
        let origin =
            partner.filter(|_| view.is_none_or(is_plain)).map(|it| old.tensors[it.old].range.clone());
        let view = view.map(|view| View { low_rank: factors.of(&tensor), ..view });
        Pair { has_note: notes.contains_key(&tensor.file), tensor, view, origin }
    };
    let pairs = tensors.into_iter().zip(partners).map(pair).collect();
    old.unparsed.iter_mut().for_each(|file| file.path.insert_str(0, "the base's "));
    (pairs, [old.unparsed, unparsed].concat())
}

fn hint(
    Pair { tensor, view, origin, has_note }: Pair,
    base: &dyn ModelSource,
    new: &dyn ModelSource,
) -> Hint {
    let derived = view.and_then(|view| {
        // A model that cannot be read fails when it is packed, with a better message.
        let grid = grids::recover(&tensor, &view, base, new).ok()?;
        (grid.is_some() || !is_plain(view)).then_some(Derived {
            view,
            grid,
            is_certain: has_note && grid.is_some(),
        })
    });
    let varints = tensor.varints.map(|_| origin.as_ref().map_or(0, |origin| origin.end - origin.start));
    Hint {
        range: tensor.range,
        width: tensor.kind.width,
        origin: origin.map(|origin| origin.start),
        varints,
        derived,
    }
}

/// Whether the view is just the old tensor's bytes.
fn is_plain(view: View) -> bool {
    let is_cast = match view.element {
        Element::Float { old, new } => old != new,
        Element::Varints { .. } => true,
        Element::Other(_) => false,
    };
    view.old == view.new && !view.is_transposed && !is_cast && view.low_rank.is_none()
}
