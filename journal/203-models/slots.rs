//! Policies under perfect knowledge: in each slot a boat sends one chunk and receives one. slots CHUNKS CSV...
type Set = [u64; 20];
fn main() {
    let args: Vec<String> = std::env::args().collect();
    let env = |k, d: f64| std::env::var(k).map_or(d, |v| v.parse().unwrap());
    let chunks: usize = args[1].parse().unwrap();
    let [delay, w_lag, w_idle, w_out, w_count, poor, c_sender, c_receiver, c_given, c_old, w_noise, w_fresh] =
        [
            ("L", 3.0),
            ("LAG", 1.0),
            ("IDLE", 0.0),
            ("OUT", 0.0),
            ("COUNT", 0.0),
            ("POOR", 0.0),
            ("CS", 3.0),
            ("CR", 0.0),
            ("CG", 1.5),
            ("OLD", 0.0),
            ("WN", 3.0),
            ("FRESH", 0.0),
        ]
        .map(|(k, d)| env(k, d));
    let mut state = 88172645463325252u64;
    let mut random = move || {
        state ^= state << 13;
        state ^= state >> 7;
        state ^= state << 17;
        (state >> 11) as f64 / (1u64 << 53) as f64
    };
    let mut sum = 0.0;
    for file in &args[2..] {
        let at: Vec<(f64, f64)> = std::fs::read_to_string(format!("{file}.csv"))
            .unwrap()
            .lines()
            .skip(1)
            .map(|l| {
                let f: Vec<_> = l.split(',').collect();
                (f[1].parse().unwrap(), f[2].parse().unwrap())
            })
            .collect();
        let n = at.len();
        let near: Vec<Vec<usize>> = (0..n)
            .map(|i| {
                (0..n).filter(|&j| j != i && (at[i].0 - at[j].0).hypot(at[i].1 - at[j].1) <= 1.0).collect()
            })
            .collect();
        let mut hops = vec![99i32; n];
        hops[0] = 0;
        for _ in 0..60 {
            for i in 0..n {
                for &j in &near[i] {
                    hops[j] = hops[j].min(hops[i] + 1)
                }
            }
        }
        let (mut have, mut coming) = (vec![Set::default(); n], vec![Set::default(); n]);
        let (mut around, mut given) = (vec![vec![0u16; chunks]; n], vec![vec![0u16; chunks]; n]);
        (0..chunks).for_each(|c| have[0][c / 64] |= 1 << (c % 64));
        coming[0] = have[0];
        let mut sent = vec![Set::default(); n];
        let (mut left, mut slot, mut flying) = ((n - 1) * chunks, 0, std::collections::VecDeque::new());
        let (mut idle, mut count) = (vec![0.0f64; n], vec![0.0f64; n]);
        while left > 0 {
            slot += 1;
            while let Some((_, r, c)) = flying.pop_front_if(|f: &mut (usize, usize, usize)| f.0 <= slot) {
                have[r][c / 64] |= 1 << (c % 64)
            }
            let mut order =
                Vec::from_iter((0..n).map(|s| (if s == 0 { -1e9 } else { random() - poor * idle[s] }, s)));
            order.sort_by(|a, b| a.0.total_cmp(&b.0));
            let mut from = vec![usize::MAX; n];
            for (_, s) in order {
                let best = near[s]
                    .iter()
                    .filter(|&&r| from[r] == usize::MAX && from[s] != r)
                    .filter_map(|&r| {
                        let lag: u32 = (0..20).map(|w| (have[s][w] & !coming[r][w]).count_ones()).sum();
                        let fresh: u32 = if w_fresh == 0.0 {
                            0
                        } else {
                            (0..20).map(|w| (have[s][w] & !coming[r][w] & !sent[s][w]).count_ones()).sum()
                        };
                        (lag > 0).then(|| {
                            (
                                w_lag * lag as f64
                                    + w_fresh * fresh as f64
                                    + w_idle * idle[r]
                                    + w_out * (hops[r] - hops[s]) as f64
                                    - w_count * count[r]
                                    + w_noise * random(),
                                r,
                            )
                        })
                    })
                    .max_by(|a, b| a.0.total_cmp(&b.0));
                idle[s] = idle[s] * 0.95 + if best.is_none() { 0.05 } else { 0.0 };
                let Some((_, r)) = best else { continue };
                let mut pick = (f64::MAX, 0);
                for w in 0..20 {
                    let mut bits = have[s][w] & !coming[r][w];
                    while bits != 0 {
                        let c = w * 64 + bits.trailing_zeros() as usize;
                        bits &= bits - 1;
                        let share = |b: usize| around[b][c] as f64 / near[b].len() as f64;
                        let cost = c_sender * share(s)
                            + c_receiver * share(r)
                            + if s == 0 { 1e3 } else { c_given } * given[s][c] as f64
                            + c_old * c as f64 / 100.0
                            + random();
                        if cost < pick.0 {
                            pick = (cost, c)
                        }
                    }
                }
                let c = pick.1;
                from[r] = s;
                coming[r][c / 64] |= 1 << (c % 64);
                sent[s][c / 64] |= 1 << (c % 64);
                given[s][c] += 1;
                count[r] += 1.0;
                near[r].iter().for_each(|&b| around[b][c] += 1);
                flying.push_back((slot + delay as usize, r, c));
                left -= 1;
            }
        }
        print!("{:.0} ", 239.0 * slot as f64 / chunks as f64);
        sum += 239.0 * slot as f64 / chunks as f64;
    }
    println!("| {:.1}", sum / (args.len() - 2) as f64);
}
