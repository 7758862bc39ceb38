//! The few directions along which a matrix is largest, found by randomised subspace iteration.

use nalgebra::DMatrix;

/// Orthonormal columns whose span is near that of the matrix's first `count` left singular vectors.
pub(crate) fn strongest(matrix: &DMatrix<f32>, count: usize) -> DMatrix<f32> {
    // The seed is fixed, so that two copies of a tensor are fitted alike and can be sent once.
    let mut random = fastrand::Rng::with_seed(0);
    let probes = DMatrix::from_fn(matrix.ncols(), count, |_, _| random.f32() - 0.5);
    let rough = (matrix * probes).qr().q();
    (matrix * (rough.transpose() * matrix).transpose()).qr().q()
}
