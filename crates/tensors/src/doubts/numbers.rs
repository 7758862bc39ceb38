//! NaN and infinities that the base did not have. One NaN among a layer's weights is enough to spoil every output.

use std::io;

use driftnet_release::ModelSource;

use super::Namesakes;
use crate::{
    Tensor,
    divergence::{Census, MOST_BOUNDS, censuses},
};

pub(super) fn doubt(
    base: &dyn ModelSource,
    old_tensors: &[Tensor],
    model: &dyn ModelSource,
    tensors: &[Namesakes],
) -> io::Result<Option<String>> {
    for counted in censuses(model, tensors.iter().map(|it| it.new)) {
        let (tensor, census) = counted?;
        if census.nans == 0 && census.infinities == [0, 0] {
            continue;
        }
        let namesake = tensors[tensors.partition_point(|it| it.new.range.start < tensor.range.start)].old;
        // Exporters number their constants anew each time, so a small tensor's name may mean little.
        let is_small = tensor.count() <= MOST_BOUNDS;
        let is_numbered = tensor.name.ends_with(|it: char| it.is_ascii_digit());
        let is_the_same =
            namesake.is_some_and(|old| old.count() == tensor.count()) && !(is_small && is_numbered);
        // What the base had is a better guide than what looks like a mask or a constant.
        let (nans, infinities) =
            if is_the_same { (census.nans, census.infinities.iter().sum()) } else { spoilt(&census) };
        let is_constant = !is_the_same && (tensor.count() == 1 || is_small && namesake.is_none());
        if is_constant || nans + infinities == 0 {
            continue;
        }
        let renamed = old_tensors.iter().filter(|old| namesake.is_none() && old.count() == tensor.count());
        let mut is_inherited = false;
        for counted in censuses(base, namesake.into_iter().chain(renamed)) {
            let (old, had) = counted?;
            let is_no_worse = |now: u64, then: u64| {
                u128::from(now) * u128::from(old.count()) <= 2 * u128::from(then) * u128::from(tensor.count())
            };
            is_inherited |=
                is_no_worse(nans, had.nans) && is_no_worse(infinities, had.infinities.iter().sum());
        }
        if !is_inherited {
            let (count, what) = if nans > 0 { (nans, "NaN") } else { (infinities, "infinite") };
            return Ok(Some(format!("{count} of the weights of {:?} are {what}", tensor.name)));
        }
    }
    Ok(None)
}

/// The NaN, and the infinities unless they are a mask's or a few bounds. A mask has many, and all of one sign.
fn spoilt(census: &Census) -> (u64, u64) {
    let infinities: u64 = census.infinities.iter().sum();
    let is_mask = census.infinities.contains(&0) && 8 * infinities >= census.numbers;
    (census.nans, if is_mask || census.numbers + infinities <= MOST_BOUNDS { 0 } else { infinities })
}
