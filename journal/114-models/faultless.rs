//! Rounds with whole chunks and a faultless election, quick enough to search over the election's rules.
use std::sync::atomic::{AtomicUsize, Ordering};
macro_rules! params { ($($n:ident = $v:expr, $s:expr;)*) => {
    #[derive(Clone, Copy)] struct P { $($n: f64),* }
    const NAMES: &[&str] = &[$(stringify!($n)),*]; const INIT: &[f64] = &[$($v),*]; const STEP: &[f64] = &[$($s),*];
    fn mk(x: &[f64]) -> P { let mut i = x.iter().copied(); P { $($n: i.next().unwrap()),* } }
}}
params! {
    lag=1.1,0.12; lagn=0.0,0.12; lin=1.0,0.4; imp=0.5,0.1; impn=0.0,0.1; crowd=0.5,0.15; height=0.0,0.1; hops=0.0,0.08; feeders=0.0,0.12; lwins=0.0,0.8; backlog=0.0,0.1;
    fwd=0.0,0.25; back=0.0,0.3; tidy=2.0,0.3; simp=0.0,0.1; slack=0.0,0.1; sdeg=0.0,0.15;
    phase=0.0,0.25; phasen=0.0,0.5; phasel=0.0,0.5; phasei=0.0,0.2; phasef=0.0,0.5; won1=0.0,0.3; won2=0.0,0.3; won3=0.0,0.3; got1=0.0,0.3; swins=0.0,0.8;
    gain=0.69,0.25; share=-1.6,0.4; xor=1.39,0.4; newer=0.001,0.01; rare=0.0,0.15;
    rebid=0.0,0.0; replan=0.0,0.0; noise=0.2,0.0; miss=0.0,0.0; dels=24.0,0.0; level=3.0,0.0; any=0.0,0.0; parents=3.0,0.0; inc=2.0,0.0; chal=0.0,0.0; chalby=0.1,0.0; sense=1.0,0.0; spoilw=1.0,0.3; lone=1.0,0.0; effort=0.0,0.0;
}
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
            lone[u] = left.iter().any(|&v| height[v] >= 1.0);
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
/// Listeners are (boat, what it lacks that we hold, weight).
fn plan(ls: &[(u16, u64, f64)], xor: f64, age: &[f64; 64]) -> (u64, f64) {
    let (mut mask, mut total) = (0u64, 0.0);
    let all = ls.iter().fold(0, |a, l| a | l.1);
    while mask.count_ones() < 5 && all & !mask != 0 {
        let mut worth = [0.0; 42];
        for &(_, need, w) in ls {
            let w = match (need & mask).count_ones() {
                0 => w,
                1 => -xor * w,
                _ => continue,
            };
            bits(need & !mask).for_each(|c| worth[c] += w)
        }
        let best =
            bits(all & !mask).max_by(|&a, &b| (worth[a] * age[a]).total_cmp(&(worth[b] * age[b]))).unwrap();
        if worth[best] <= 0.0 {
            break;
        }
        mask |= 1 << best;
    }
    for l in ls {
        if (l.1 & mask).count_ones() == 1 {
            total += l.2
        }
    }
    (mask, total)
}
fn run(f: &Fleet, p: &P, seed: u64, show: bool) -> f64 {
    let (n, mut rng) = (f.n, Rng(seed));
    let nar = f64::from(f.narrow);
    let mut need = vec![(1u64 << 42) - 1; n];
    need[0] = 0;
    let base: Vec<f64> = (0..n)
        .map(|v| {
            (p.imp + p.impn * nar) * f.fed[v].ln() - p.crowd * (f.dn[v].len().max(1) as f64).ln()
                + p.height * f.height[v]
                + p.hops * f.hops[v] as f64
                - p.feeders * f.feeders[v].ln()
        })
        .collect();
    let lfed: Vec<f64> = f.fed.iter().map(|x| x.ln()).collect();
    let (mut won, mut got, mut rate, mut w) = (vec![0u32; n], vec![false; n], vec![0.0; n], vec![0.0; n]);
    let (dir, xor, lg, lsh) = ([p.back.exp(), 1.0, p.fwd.exp()], p.xor.exp(), p.gain.exp(), p.share.exp());
    let age: [f64; 64] = std::array::from_fn(|c| (-p.newer * c as f64).exp());
    let bylack: [f64; 43] =
        std::array::from_fn(|l| (p.lag + p.lagn * nar) * l as f64 + p.lin * (1.0 + l as f64).ln());
    let mut vols: Vec<Vec<u16>> = vec![vec![]; n];
    let mut until = vec![0; n];
    let mut quiet = vec![0; n];
    let (mut ls, mut tail) = (Vec::<(u16, u64, f64)>::new(), 0.0);
    let mut isvol = vec![false; n];
    for round in 0..260 {
        let most = need.iter().map(|m| m.count_ones()).max().unwrap();
        if most == 0 {
            return round as f64 + 0.0 * tail;
        }
        tail += f64::from(most);
        vols.iter_mut().for_each(Vec::clear);
        for v in 0..n {
            let lack = need[v].count_ones();
            w[v] = 0.0;
            if lack == 0 {
                continue;
            }
            if !f.del[v] {
                if !isvol[v] && rng.unit() > (60.0 / f.near[v].len() as f64).clamp(0.15, 0.5) {
                    continue;
                }
                let mut needier = 0;
                isvol[v] = !f.dn[v].iter().chain(&vols[v]).map(|&u| u as usize).any(|u| {
                    f.hops[u] <= f.hops[v] && {
                        needier += u32::from(need[u].count_ones() > lack);
                        need[u] == need[v] || needier >= 8
                    }
                });
                if !isvol[v] {
                    continue;
                }
                f.near[v].iter().for_each(|&u| vols[u as usize].push(v as u16));
            }
            let backlog = if p.backlog == 0.0 {
                0
            } else {
                f.dn[v]
                    .iter()
                    .map(|&u| u as usize)
                    .filter(|&u| f.hops[u] > f.hops[v])
                    .map(|u| (need[u] & !need[v]).count_ones())
                    .max()
                    .unwrap_or(0)
                    .min(3)
            };
            w[v] =
                (base[v] + bylack[lack as usize] + p.lwins * rate[v] + p.backlog * f64::from(backlog)).exp();
        }
        ls.clear();
        let mut q = vec![];
        let mut trials = vec![];
        for u in 0..n {
            let may = f.del[u] || p.any > 0.0 || until[u] > round || quiet[u] > 5 && rng.unit() < 0.1;
            if !may && !(p.chal > 0.0 && rng.unit() < p.chal / f.near[u].len() as f64) {
                continue;
            }
            let (from, mut around) = (ls.len(), 0.0);
            for &v in f.dn[u].iter().chain(&vols[u]) {
                let i = v as usize;
                let x = w[i] * dir[f.hops[i] + 1 - f.hops[u]];
                around += x;
                if need[i] & !need[u] != 0 {
                    ls.push((v, need[i] & !need[u], x))
                }
            }
            if ls.len() == from {
                continue;
            }
            let (mask, total) = plan(&ls[from..], xor, &age);
            let bit = |k: u32| f64::from(won[u] >> k & 1);
            let inphase = f64::from(f.hops[u] % 3 == round % 3);
            let mut bias = inphase
                * (p.phase
                    + p.phasen * nar
                    + p.phasel * f64::from(f.lone[u])
                    + p.phasei * nar * lfed[u]
                    + p.phasef * f.fed[u] / f.fed[0])
                + p.won1 * bit(0)
                + p.won2 * bit(1)
                + p.won3 * bit(2)
                + p.got1 * f64::from(got[u])
                + p.swins * rate[u]
                + p.simp * lfed[u]
                + p.slack * f64::from(need[u].count_ones())
                + p.sdeg * (f.dn[u].len() as f64).ln();
            let plain = total.ln() + p.tidy * (total / around).ln() + bias;
            if !may {
                trials.push((u, plain));
                continue;
            }
            let e = p.noise * rng.normal();
            bias += e;
            q.push((plain + e, u, mask, total, from..ls.len(), bias, around, 0usize, plain));
        }
        q.sort_by(|a, b| a.0.total_cmp(&b.0));
        let (mut heard, mut worth, mut what, mut beaten) =
            (vec![0u8; n], vec![0.0; n], vec![0u64; n], vec![f64::MIN; n]);
        let mut winners: Vec<(usize, u64)> = vec![];
        while let Some((s, u, mut mask, total, r, bias, around, judged, plain)) = q.pop() {
            if heard[u] > 0 || winners.iter().any(|x| d2(f.xy[x.0], f.xy[u]) < p.sense * p.sense) {
                continue;
            }
            let clear = ls[r.clone()].iter().filter(|l| heard[l.0 as usize] == 0);
            let served: f64 = if p.replan > 0.0 {
                let x = plan(&clear.copied().collect::<Vec<_>>(), xor, &age);
                mask = x.0;
                x.1
            } else {
                clear.filter(|l| (l.1 & mask).count_ones() == 1).map(|l| l.2).sum()
            };
            let spoilt: f64 = f.dn[u].iter().chain(&vols[u]).map(|&v| worth[v as usize]).sum();
            if served <= lg * spoilt || served <= lsh * total {
                continue;
            }
            if p.rebid > 0.0 && judged != winners.len() {
                let net = (served - p.spoilw * spoilt).max(1e-3 * served);
                let s2 = net.ln() + p.tidy * (if p.rebid > 1.0 { net } else { total } / around).ln() + bias;
                if s2 < s - 1e-6 {
                    let at = q.partition_point(|x| x.0 < s2);
                    q.insert(at, (s2, u, mask, total, r, bias, around, winners.len(), plain));
                    continue;
                }
            }
            winners.push((u, mask));
            heard[u] += 2;
            let sent = if rng.unit() < p.miss { 0 } else { mask };
            for &v in &f.near[u] {
                let v = v as usize;
                heard[v] += 1;
                what[v] = sent;
                beaten[v] = beaten[v].max(plain);
                worth[v] = if heard[v] == 1 && (need[v] & mask).count_ones() == 1 {
                    w[v] * dir[f.hops[v] + 1 - f.hops[u]]
                } else {
                    0.0
                }
            }
        }
        for (u, s) in trials {
            if heard[u] == 1 && s > beaten[u] + p.chalby {
                until[u] = round + 15
            }
        }
        if show {
            let mut ws = winners.clone();
            ws.sort_by_key(|x| (f.hops[x.0], x.0));
            println!(
                "{round:3} {most:2} {}",
                ws.iter()
                    .map(|x| format!("h{}:{}{:?}", f.hops[x.0], x.0, bits(x.1).collect::<Vec<_>>()))
                    .collect::<Vec<_>>()
                    .join(" ")
            )
        }
        for v in 0..n {
            got[v] = heard[v] == 1 && (need[v] & what[v]).count_ones() == 1 && rng.unit() > 0.001;
            if got[v] {
                need[v] &= !what[v]
            }
            won[v] <<= 1;
            rate[v] *= 0.9
        }
        for (u, _) in winners {
            won[u] |= 1;
            rate[u] += 0.1;
            if p.chal > 0.0 {
                until[u] = round + 15
            }
        }
    }
    260.0
}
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
fn fleets(p: &P) -> Vec<Fleet> {
    par(126, |i| {
        load(
            &if i < 120 {
                format!("fleets/{}-{}.csv", KINDS[i / 12], i % 12 + 1)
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
    let of = |b| (0..120).filter(|&i| fs[i].narrow == b).map(|i| r[i]).collect::<Vec<_>>();
    println!(
        "{:.2} lone({}) {:.1} other {:.1} | {} | {name}",
        mean(&r[..120]),
        of(true).len(),
        mean(&of(true)),
        mean(&of(false)),
        r.chunks(12).map(|c| format!("{:.1}", mean(c))).collect::<Vec<_>>().join(" ")
    );
    if std::env::var("V").is_ok() {
        for (c, r) in fs.chunks(12).zip(r.chunks(12)) {
            println!(
                "  {:12} {}",
                c[0].name,
                c.iter()
                    .zip(r)
                    .map(|(f, r)| format!("{r}{}/{}", if f.narrow { "*" } else { " " }, f.height[0]))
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
                let r = par(pool.len(), |i| {
                    let mut rng = Rng((g * 1000 + i) as u64 * 7919);
                    let e: Vec<f64> =
                        free.iter().map(|_| if rng.bits() & 1 == 1 { 1.0 } else { -1.0 }).collect();
                    let seed = rng.bits();
                    let go = |s: f64| {
                        let mut y = x.clone();
                        free.iter().zip(&e).for_each(|(&k, e)| y[k] += s * e * STEP[k]);
                        run(pool[i], &mk(&y), seed, false)
                    };
                    ((go(0.7) - go(-0.7)).clamp(-8.0, 8.0), e)
                });
                for (j, &k) in free.iter().enumerate() {
                    x[k] -= (0.7 - 0.45 * g as f64 / gens as f64)
                        * STEP[k]
                        * r.iter().map(|(d, e)| d * e[j]).sum::<f64>()
                        / r.len() as f64
                }
                if (g + 1) % (gens / 3) == 0 {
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
