//! Says how each tensor of a new model follows from the base.

use driftnet_release::{Derived, Element, Hint, ModelSource, View};

use crate::{Tensor, Unparsed, find, grids, note::Factors, pairing};

/// A tensor of a new model, and how it lines up with the one that it was made from.
pub struct Pair {
    pub tensor: Tensor,
    pub view: Option<View>,
}

/// The tensors of `new` in order of place. Files that cannot be parsed give none.
pub fn pairs(base: &dyn ModelSource, new: &dyn ModelSource) -> Vec<Pair> {
    let (old, tensors) = (find(base).tensors, find(new).tensors);
    let partners = pairing::partners((&old, base), (&tensors, new));
    let views = partners.into_iter().map(|partner| partner?.view);
    tensors.into_iter().zip(views).map(|(tensor, view)| Pair { tensor, view }).collect()
}

/// Hints for [`pack`](driftnet_release::pack), and the files of either model that gave none.
pub fn hints(base: &dyn ModelSource, new: &dyn ModelSource) -> (Vec<Hint>, Vec<Unparsed>) {
    let (mut old, found) = (find(base), find(new));
    let factors = Factors::read(new, &found.notes);
    let partners = pairing::partners((&old.tensors, base), (&found.tensors, new));
    let hint = |(tensor, partner): (&Tensor, Option<pairing::Partner>)| {
        let view = partner.as_ref().and_then(|partner| partner.view);
        let origin = partner.filter(|_| view.is_none_or(is_plain)).map(|partner| &old.tensors[partner.old].range);
        let derived = view.and_then(|view| {
            let view = View { low_rank: factors.of(tensor), ..view };
            // A model that cannot be read fails when it is packed, with a better message.
            let grid = grids::recover(tensor, &view, base, new).ok()?;
            let is_certain = grid.is_some() && found.notes.contains_key(&tensor.file);
            (grid.is_some() || !is_plain(view)).then_some(Derived { view, grid, is_certain })
        });
        Hint {
            range: tensor.range.clone(),
            width: tensor.width,
            origin: origin.map(|origin| origin.start),
            varints: tensor.varints.map(|_| origin.map_or(0, |origin| origin.end - origin.start)),
            derived,
        }
    };
    let hints = found.tensors.iter().zip(partners).map(hint).collect();
    old.unparsed.iter_mut().for_each(|file| file.path.insert_str(0, "the base's "));
    (hints, [old.unparsed, found.unparsed].concat())
}

/// Whether the view is just the old tensor's bytes.
fn is_plain(view: View) -> bool {
    let is_cast = matches!(view.element, Element::Float { old, new } if old != new);
    view.old == view.new && !view.is_transposed && !is_cast && view.low_rank.is_none()
}
