//! A place on Earth, in six bytes.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

/// The mean radius, in metres. Taking the Earth for a sphere puts a distance out by 0.6% at most.
pub const EARTH_RADIUS: f64 = 6_371_000.0;
/// Latitude and longitude have 24 bits each: steps of 1.2 m, and of 2.4 m at most.
const STEPS: u32 = 1 << 24;
const DECIMETRES: f64 = 10.0;

/// Degrees north and east.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Coordinates {
    pub latitude: f64,
    pub longitude: f64,
}

/// Any six bytes are a position, so one that was heard needs no checking. It may still be a lie.
///
/// A format that people read, such as JSON, has its [`Coordinates`] instead.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Position {
    bytes: [u8; 6],
    /// In decimetres from the Earth's centre. So a distance needs no trigonometry, and neither the poles nor the
    /// date line are special.
    point: [i32; 3],
}

impl Position {
    /// `None` unless the latitude is within 90 degrees either way, and the longitude within 180.
    pub fn new(Coordinates { latitude, longitude }: Coordinates) -> Option<Self> {
        (latitude.abs() <= 90.0 && longitude.abs() <= 180.0).then(|| {
            let north = ((latitude + 90.0) / 180.0 * f64::from(STEPS - 1)).round() as u32;
            let east = ((longitude + 180.0) / 360.0 * f64::from(STEPS)).round() as u32 % STEPS;
            let ([a, b, c, _], [d, e, f, _]) = (north.to_le_bytes(), east.to_le_bytes());
            Self::from([a, b, c, d, e, f])
        })
    }

    pub fn coordinates(&self) -> Coordinates {
        unpack(self.bytes)
    }

    /// In metres, in a straight line. Over 100 km that is a metre less than the way over the water.
    pub fn distance_to(&self, other: &Self) -> f64 {
        self.square_distance_to(other).sqrt()
    }

    /// In square metres, which spares the root where a power of the distance is wanted.
    pub fn square_distance_to(&self, other: &Self) -> f64 {
        let [x, y, z] = [0, 1, 2].map(|axis| f64::from(self.point[axis] - other.point[axis]));
        (x * x + y * y + z * z) * (1.0 / (DECIMETRES * DECIMETRES))
    }
}

impl From<[u8; 6]> for Position {
    fn from(bytes: [u8; 6]) -> Self {
        let Coordinates { latitude, longitude } = unpack(bytes);
        let ((z, across), (y, x)) = (latitude.to_radians().sin_cos(), longitude.to_radians().sin_cos());
        let point = [across * x, across * y, z].map(|part| (part * EARTH_RADIUS * DECIMETRES) as i32);
        Self { bytes, point }
    }
}

impl From<Position> for [u8; 6] {
    fn from(position: Position) -> Self {
        position.bytes
    }
}

impl Serialize for Position {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        if out.is_human_readable() { self.coordinates().serialize(out) } else { self.bytes.serialize(out) }
    }
}

impl<'de> Deserialize<'de> for Position {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        if !input.is_human_readable() {
            return <[u8; 6]>::deserialize(input).map(Self::from);
        }
        Self::new(Coordinates::deserialize(input)?)
            .ok_or_else(|| D::Error::custom("the position is off the globe"))
    }
}

fn unpack([a, b, c, d, e, f]: [u8; 6]) -> Coordinates {
    let [north, east] = [[a, b, c, 0], [d, e, f, 0]].map(|bytes| f64::from(u32::from_le_bytes(bytes)));
    Coordinates {
        latitude: north / f64::from(STEPS - 1) * 180.0 - 90.0,
        longitude: east / f64::from(STEPS) * 360.0 - 180.0,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(latitude: f64, longitude: f64) -> Position {
        Position::new(Coordinates { latitude, longitude }).unwrap()
    }

    #[test]
    fn distances_hold_across_the_equator_the_date_line_and_a_pole() {
        // A tenth of a degree of a great circle.
        for (a, b, metres) in [
            (at(-0.05, 7.0), at(0.05, 7.0), 11_119.5),
            (at(0.0, 179.95), at(0.0, -179.95), 11_119.5),
            (at(89.95, 10.0), at(89.95, -170.0), 11_119.5),
            (at(-60.0, -0.1), at(-60.0, 0.1), 11_119.5),
            (at(45.0, 180.0), at(45.0, -180.0), 0.0),
            (at(90.0, 0.0), at(-90.0, 0.0), 2.0 * EARTH_RADIUS),
        ] {
            assert!((a.distance_to(&b) - metres).abs() < 2.5, "{a:?} {b:?}");
        }
    }

    #[test]
    fn any_six_bytes_are_a_position_and_come_back_the_same() {
        let mut rng = crate::Rng::with_seed(1);
        let random = std::iter::repeat_with(|| [(); 6].map(|()| rng.u8(..))).take(10_000);
        for bytes in random.chain([[0; 6], [255; 6]]) {
            let position: Position = postcard::from_bytes(&bytes).unwrap();
            assert_eq!(Position::new(position.coordinates()), Some(position));
            assert_eq!(postcard::to_slice(&position, &mut [0; 8]).unwrap(), bytes);
        }
    }

    #[test]
    fn coordinates_off_the_globe_are_refused() {
        for (latitude, longitude) in [(90.1, 0.0), (0.0, -180.1), (f64::NAN, 0.0), (0.0, f64::INFINITY)] {
            assert_eq!(Position::new(Coordinates { latitude, longitude }), None);
        }
    }
}
