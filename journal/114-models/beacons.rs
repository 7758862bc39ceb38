//! Rounds whose election is played beacon by beacon, with carrier sense, collisions and loss.
use std::sync::atomic::{AtomicUsize, Ordering};
macro_rules! params { ($($n:ident = $v:expr, $s:expr;)*) => {
    #[derive(Clone, Copy)] struct P { $($n: f64),* }
    const NAMES: &[&str] = &[$(stringify!($n)),*]; const INIT: &[f64] = &[$($v),*]; const STEP: &[f64] = &[$($s),*];
    fn mk(x: &[f64]) -> P { let mut i = x.iter().copied(); P { $($n: i.next().unwrap()),* } }
}}
include!("beacons-params.rs");
struct Rng(u64);
impl Rng {
    fn bits(&mut self) -> u64 {
        self.0 = self.0.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        let z = (self.0 ^ self.0 >> 32).wrapping_mul(0xd6e8feb86659fd93);
        z ^ z >> 32
    }
    fn unit(&mut self) -> f64 {
        (self.bits() >> 11) as f64 / (1u64 << 53) as f64
    }
    fn normal(&mut self) -> f64 {
        (self.unit() + self.unit() + self.unit() - 1.5) * 2.0
    }
}
struct Fleet {
    name: String,
    n: usize,
    xy: Vec<[f64; 2]>,
    near: Vec<Vec<u16>>,
    dn: Vec<Vec<u16>>,
    hops: Vec<usize>,
    del: Vec<bool>,
    fed: Vec<f64>,
    feeders: Vec<f64>,
    height: Vec<f64>,
    lone: Vec<bool>,
    narrow: bool,
}
fn d2(a: [f64; 2], b: [f64; 2]) -> f64 {
    (a[0] - b[0]).powi(2) + (a[1] - b[1]).powi(2)
}
fn load(path: &str, p: &P) -> Fleet {
    let xy: Vec<[f64; 2]> = std::fs::read_to_string(path)
        .unwrap()
        .lines()
        .skip(1)
        .map(|l| {
            let r: Vec<_> = l.split(',').collect();
            [r[1].parse().unwrap(), r[2].parse().unwrap()]
        })
        .collect();
    let n = xy.len();
    let near: Vec<Vec<u16>> = (0..n)
        .map(|u| (0..n).filter(|&v| u != v && d2(xy[u], xy[v]) <= 1.0 + 1e-9).map(|v| v as u16).collect())
        .collect();
    let nb = |u: usize| near[u].iter().map(|&v| v as usize);
    let mut hops = vec![99; n];
    hops[0] = 0;
    let mut order = vec![0];
    let mut i = 0;
    while i < order.len() {
        let u = order[i];
        i += 1;
        for v in nb(u) {
            if hops[v] == 99 {
                hops[v] = hops[u] + 1;
                order.push(v)
            }
        }
    }
    let rank = |v: usize| (v as u16).wrapping_mul(40503);
    let mut by: Vec<_> = (0..n).collect();
    by.sort_by_key(|&v| rank(v));
    let mut del = vec![false; n];
    for &v in &by {
        del[v] = v == 0
            || (nb(v).filter(|&u| del[u]).count() as f64) < p.dels
            || (nb(v).filter(|&u| del[u] && hops[u] >= hops[v]).count() as f64) < p.level;
    }
    let (mut fed, mut feeders, mut height, mut imp, mut lone) =
        (vec![1.0; n], vec![1.0; n], vec![0f64; n], vec![0.0; n], vec![false; n]);
    for h in (1..=hops[order[n - 1]]).rev() {
        let level: Vec<_> = (0..n).filter(|&v| hops[v] == h && del[v]).collect();
        for &v in &level {
            imp[v] = f64::sqrt(fed[v] * 10.0 / nb(v).filter(|&u| del[u]).count().max(1) as f64)
        }
        let reach: Vec<f64> = (0..n)
            .map(|u| {
                if hops[u] + 1 == h {
                    nb(u).filter(|&w| del[w] && hops[w] == h).map(|w| imp[w]).sum()
                } else {
                    0.0
                }
            })
            .collect();
        for &v in &level {
            let mut ps: Vec<_> = nb(v).filter(|&u| hops[u] < h).collect();
            ps.sort_by_key(|&u| {
                (std::cmp::Reverse((16.0 * reach[u] * if del[u] { p.inc } else { 1.0 }) as u64), rank(u))
            });
            ps.iter().take(p.parents as usize).for_each(|&u| del[u] = true);
        }
        for &v in &level {
            let ps: Vec<_> = nb(v).filter(|&u| hops[u] < h && del[u]).collect();
            feeders[v] = ps.len() as f64;
            for &u in &ps {
                fed[u] += fed[v] / feeders[v];
                height[u] = height[u].max(height[v] + 1.0)
            }
        }
    }
    let dn: Vec<Vec<u16>> =
        (0..n).map(|u| near[u].iter().copied().filter(|&v| del[v as usize]).collect()).collect();
    for u in (1..n).filter(|&u| del[u] && height[u] >= 2.0) {
        if p.lone == 1.0 {
            let mut seen = vec![false; n];
            seen[0] = true;
            seen[u] = true;
            let mut st = vec![0];
            while let Some(a) = st.pop() {
                for &b in &dn[a] {
                    if !std::mem::replace(&mut seen[b as usize], true) {
                        st.push(b as usize)
                    }
                }
            }
            lone[u] = (0..n).any(|v| del[v] && !seen[v] && hops[v] >= hops[u] + 2);
        } else {
            // Local: among my neighbours and the boats that they hear, some further one cannot be reached from a nearer one.
            let mut seen = vec![false; n];
            seen[u] = true;
            let mut left: Vec<usize> = dn[u].iter().map(|&v| v as usize).collect();
            let mut st: Vec<usize> = left.extract_if(.., |v| hops[*v] <= hops[u]).collect();
            while let Some(a) = st.pop() {
                seen[a] = true;
                dn[a].iter().for_each(|&b| seen[b as usize] = true);
                st.extend(left.extract_if(.., |v| {
                    seen[*v] || p.lone == 3.0 && dn[*v].iter().any(|&b| b as usize != u && seen[b as usize])
                }));
            }
            lone[u] = left.iter().any(|&v| {
                height[v] >= 1.0
                    && (p.lone != 2.5
                        || nb(v).all(|w| {
                            w == u
                                || hops[w] > hops[v]
                                || hops[w] == hops[v] && (!del[w] || near[u].contains(&(w as u16)))
                        }))
            });
        }
    }
    if p.lone >= 4.0 {
        let one = |v: usize| nb(v).filter(|&u| hops[u] < hops[v]).count() == 1;
        for v in 0..n {
            lone[v] = del[v]
                && hops[v] > 1
                && one(v)
                && height[v] >= 1.0
                && nb(v).filter(|&u| del[u] && hops[u] == hops[v]).all(one)
                && true
        }
        if p.lone == 5.0 {
            eprintln!(
                "{path} {:?}",
                (0..n)
                    .filter(|&v| lone[v])
                    .map(|v| (v, hops[v], height[v] as u32, fed[v] as u32))
                    .take(4)
                    .collect::<Vec<_>>()
            )
        }
        if p.lone == 7.0 {
            for v in 0..n {
                lone[v] = lone[v] && {
                    let u = nb(v).find(|&u| hops[u] < hops[v]).unwrap();
                    nb(v).all(|w| !del[w] || hops[w] != hops[v] || near[u].contains(&(w as u16)))
                }
            }
        }
        if p.lone == 6.0 {
            for v in 0..n {
                lone[v] = lone[v]
                    && nb(v).filter(|&u| del[u] && hops[u] > hops[v]).all(|u| {
                        nb(u)
                            .filter(|&w| hops[w] < hops[u] && del[w])
                            .all(|w| w == v || near[v].contains(&(w as u16)))
                    })
            }
        }
    }
    let narrow = lone.contains(&true);
    Fleet {
        name: path.rsplit('/').next().unwrap().replace(".csv", ""),
        n,
        xy,
        near,
        dn,
        hops,
        del,
        fed,
        feeders,
        height,
        lone,
        narrow,
    }
}
fn bits(mut m: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        (m != 0).then(|| {
            let c = m.trailing_zeros();
            m &= m - 1;
            c as usize
        })
    })
}
include!("beacons-run.rs");
fn par<T: Send>(n: usize, f: impl Fn(usize) -> T + Sync) -> Vec<T> {
    let (next, jobs) = (AtomicUsize::new(0), std::env::var("J").map_or(10, |j| j.parse().unwrap()));
    let mut all: Vec<(usize, T)> = std::thread::scope(|s| {
        let hs: Vec<_> = (0..jobs)
            .map(|_| {
                s.spawn(|| {
                    std::iter::from_fn(|| {
                        let i = next.fetch_add(1, Ordering::Relaxed);
                        (i < n).then(|| (i, f(i)))
                    })
                    .collect::<Vec<_>>()
                })
            })
            .collect();
        hs.into_iter().flat_map(|h| h.join().unwrap()).collect()
    });
    all.sort_by_key(|x| x.0);
    all.into_iter().map(|x| x.1).collect()
}
fn at(name: &str) -> usize {
    NAMES.iter().position(|n| *n == name).expect(name)
}
fn set(x: &[f64], s: &str) -> Vec<f64> {
    let mut x = x.to_vec();
    for kv in s.split_whitespace() {
        let (k, v) = kv.split_once('=').unwrap();
        x[at(k)] = v.parse().unwrap()
    }
    x
}
const KINDS: [&str; 10] = [
    "outposts",
    "convoys",
    "harbours",
    "patrols",
    "anchorage",
    "crowd",
    "marina",
    "waterways",
    "survey",
    "island",
];
fn each() -> usize {
    std::env::var("N").map_or(12, |j| j.parse().unwrap())
}
fn fleets(p: &P) -> Vec<Fleet> {
    if let Ok(k) = std::env::var("F") {
        return par(11 * each(), |i| {
            load(&format!("fleets/{k}-{}.csv", if k == "arch" { 1 } else { i % 12 + 1 }), p)
        });
    }
    par(11 * each(), |i| {
        load(
            &if i < 10 * each() {
                format!("fleets/{}-{}.csv", KINDS[i / each()], i % each() + 1)
            } else {
                "fleets/arch-1.csv".into()
            },
            p,
        )
    })
}
fn report(fs: &[Fleet], p: &P, name: &str) {
    let r = par(fs.len(), |i| run(&fs[i], p, i as u64 + 7777, false));
    let mean = |r: &[f64]| r.iter().sum::<f64>() / r.len() as f64;
    let of = |b| (0..10 * each()).filter(|&i| fs[i].narrow == b).map(|i| r[i]).collect::<Vec<_>>();
    println!(
        "{:.2} lone({}) {:.1} other {:.1} | {} | {name}",
        mean(&r[..10 * each()]),
        of(true).len(),
        mean(&of(true)),
        mean(&of(false)),
        r.chunks(each()).map(|c| format!("{:.0}", mean(c))).collect::<Vec<_>>().join(" ")
    );
    if std::env::var("V").is_ok() {
        for (c, r) in fs.chunks(each()).zip(r.chunks(each())) {
            println!(
                "  {:12} {}",
                c[0].name,
                c.iter()
                    .zip(r)
                    .map(|(f, r)| format!("{r:.0}{}/{}", if f.narrow { "*" } else { " " }, f.height[0]))
                    .collect::<Vec<_>>()
                    .join(" ")
            )
        }
    }
}
fn main() {
    let a: Vec<String> = std::env::args().collect();
    let mut x = set(INIT, &a[2]);
    match &*a[1] {
        "flags" => {
            for v in &a[3..] {
                println!(
                    "{v} {}",
                    fleets(&mk(&set(&x, v)))
                        .chunks(12)
                        .map(|c| c.iter().map(|f| if f.narrow { "*" } else { "." }).collect::<String>())
                        .collect::<Vec<_>>()
                        .join(" ")
                )
            }
        }
        "show" => {
            run(&load(&a[3], &mk(&x)), &mk(&x), 1, true);
        }
        "eval" => {
            let mut last = None;
            let mut fs = vec![];
            for v in &a[3..] {
                let p = mk(&set(&x, v));
                let key = Some([p.dels, p.level, p.parents, p.inc, p.lone]);
                if key != last {
                    fs = fleets(&p);
                    last = key
                }
                report(&fs, &p, v)
            }
        }
        _ => {
            let (fs, free, gens): (_, Vec<usize>, usize) =
                (fleets(&mk(&x)), a[3].split_whitespace().map(at).collect(), a[4].parse().unwrap());
            let pool: Vec<&Fleet> =
                fs.iter().filter(|f| a.get(5).is_none_or(|s| f.narrow == (s == "lone"))).collect();
            for g in 0..gens {
                let r = par(42, |i| {
                    let mut rng = Rng((g * 1000 + i) as u64 * 7919);
                    let e: Vec<f64> =
                        free.iter().map(|_| if rng.bits() & 1 == 1 { 1.0 } else { -1.0 }).collect();
                    let seed = rng.bits();
                    let go = |s: f64| {
                        let mut y = x.clone();
                        free.iter().zip(&e).for_each(|(&k, e)| y[k] += s * e * STEP[k]);
                        run(pool[(g * 42 + i) * 37 % pool.len()], &mk(&y), seed, false)
                    };
                    (((go(0.7) - go(-0.7)) / 6.4).clamp(-8.0, 8.0), e)
                });
                for (j, &k) in free.iter().enumerate() {
                    x[k] -= (0.45 - 0.3 * g as f64 / gens as f64)
                        * STEP[k]
                        * r.iter().map(|(d, e)| d * e[j]).sum::<f64>()
                        / r.len() as f64
                }
                if (g + 1) % (gens / 2) == 0 {
                    report(
                        &fs,
                        &mk(&x),
                        &free
                            .iter()
                            .map(|&k| format!("{}={:.2}", NAMES[k], x[k]))
                            .collect::<Vec<_>>()
                            .join(" "),
                    )
                }
            }
        }
    }
}
