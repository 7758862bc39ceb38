const K: f64 = 746.0;
#[derive(Clone, Copy, Default, PartialEq)]
struct Need {
    mask: u64,
    pmask: u64,
    part: [(u8, u16); 6],
}
impl Need {
    fn missing(&self, c: usize) -> usize {
        if self.pmask >> c & 1 == 0 {
            (self.mask >> c & 1) as usize * K as usize
        } else {
            self.part.iter().find(|p| p.0 as usize == c && p.1 > 0).map_or(K as usize, |p| p.1 as usize)
        }
    }
    fn sent(&mut self, c: usize, symbols: f64) {
        let m = self.missing(c) as f64 - symbols;
        self.part.iter_mut().filter(|p| p.0 as usize == c).for_each(|p| p.1 = 0);
        if m < 1.0 {
            self.mask &= !(1 << c);
            self.pmask &= !(1 << c)
        } else if let Some(p) = self.part.iter_mut().find(|p| p.1 == 0) {
            *p = (c as u8, m as u16);
            self.pmask |= 1 << c
        }
    }
    fn lack(&self, by: f64) -> f64 {
        f64::from(self.mask.count_ones())
            - if self.pmask == 0 {
                0.0
            } else {
                by * self.part.iter().filter(|p| p.1 > 0).map(|p| 1.0 - f64::from(p.1) / K).sum::<f64>()
            }
    }
    fn decodes(&self, mask: u64) -> Option<usize> {
        ((self.mask & mask).count_ones() == 1).then(|| (self.mask & mask).trailing_zeros() as usize)
    }
}
#[derive(Clone, Copy, Default)]
struct View {
    id: usize,
    need: Need,
    base: f64,
    w: f64,
    gain: f64,
    bid: i32,
    silent: u8,
}
#[derive(Clone, Copy, Default, PartialEq)]
struct Claim {
    score: i32,
    mask: u64,
    rev: u8,
    on: bool,
}
#[derive(Clone, Copy)]
struct Known {
    id: usize,
    c: Claim,
    near: bool,
    intf: bool,
    matters: bool,
    changed: usize,
    stands: bool,
    echoes: f64,
}
#[derive(Default)]
struct Node {
    peers: Vec<View>,
    dirty: bool,
    news: bool,
    tops: Vec<(usize, f64)>,
    mask: u64,
    main: f64,
    total: f64,
    around: f64,
    own: Claim,
    bid: i32,
    changed: usize,
    known: Vec<Known>,
    told: Need,
    untold: bool,
    rate: f64,
    won: u32,
    got: bool,
    voice: f64,
    said: f64,
    clash: f64,
    verdict: (bool, f64),
    free: usize,
}
struct Cx<'a> {
    p: &'a P,
    fr: Vec<f64>,
    frames: f64,
    adj: Vec<[u64; 16]>,
    dadj: Vec<[u64; 16]>,
    lag: f64,
}
impl Cx<'_> {
    fn adj(&self, a: usize, b: usize) -> bool {
        self.adj[a][b >> 6] >> (b & 63) & 1 == 1
    }
    fn common(&self, a: usize, b: usize) -> u32 {
        (0..16).map(|i| (self.dadj[a][i] & self.dadj[b][i]).count_ones()).sum()
    }
    fn weigh(&self, v: &mut View) {
        let l = v.need.lack(self.p.partlack);
        v.w = if v.need.mask == 0 {
            0.0
        } else {
            (v.base + self.lag * l - self.p.stale * f64::from(v.silent)).exp() * (1.0 + l)
        }
    }
    fn plan(&self, n: &mut Node, have: u64) {
        let (mut whole, mut any, mut ds) = ([0.0; 42], 0u64, vec![]);
        n.around = 0.0;
        n.dirty = false;
        n.news = true;
        n.tops.clear();
        for v in &mut n.peers {
            n.around += v.w;
            v.gain = 0.0;
            let m = v.need.mask & have;
            any |= m;
            bits(m & !v.need.pmask).for_each(|c| whole[c] += v.w);
            ds.extend(bits(m & v.need.pmask).map(|c| (c, self.fr[v.need.missing(c)], v.w)))
        }
        if any == 0 {
            (n.total, n.mask) = (0.0, 0);
            return;
        }
        if ds.is_empty() {
            n.tops.push((bits(any).min_by(|&a, &b| whole[b].total_cmp(&whole[a])).unwrap(), self.frames))
        } else {
            ds.extend(bits(any).filter(|&c| whole[c] > 0.0).map(|c| (c, self.frames, whole[c])));
            ds.sort_by_key(|d| (d.0, -d.1 as i32));
            let mut slices = vec![];
            for g in ds.chunk_by(|a, b| a.0 == b.0) {
                let mut w = 0.0;
                for (i, d) in g.iter().enumerate() {
                    w += d.2 * (1.0 - self.p.finish + self.p.finish * self.frames / d.1);
                    slices.push((w, d.0, d.1 - g.get(i + 1).map_or(0.0, |x| x.1)))
                }
            }
            slices.sort_by(|a, b| b.0.total_cmp(&a.0));
            let mut left = self.frames;
            for (_, c, f) in slices {
                let f = f.min(left);
                left -= f;
                match n.tops.iter_mut().find(|t| t.0 == c) {
                    Some(t) => t.1 += f,
                    None if f > 0.0 => n.tops.push((c, f)),
                    _ => {}
                }
            }
            n.tops.sort_by_key(|t| t.1 as i32);
        }
        let m = n.tops.pop().unwrap();
        (n.mask, n.main) = (1 << m.0, m.1);
        let xor = self.p.xor.exp();
        while n.mask.count_ones() < 5 && any & !n.mask != 0 {
            let cands =
                n.peers.iter().filter(|v| v.need.mask & n.mask == 0).fold(0, |a, v| a | v.need.mask) & have;
            if cands == 0 {
                break;
            }
            let mut worth = [0.0; 42];
            for v in &n.peers {
                let s = v.need.decodes(n.mask);
                for c in bits(v.need.mask & cands) {
                    worth[c] += v.w
                        * match s {
                            Some(s) => -xor * self.fr[v.need.missing(s)],
                            None if v.need.mask & n.mask == 0 => self.fr[v.need.missing(c)],
                            _ => 0.0,
                        }
                }
            }
            let b = bits(cands).max_by(|&a, &b| worth[a].total_cmp(&worth[b])).unwrap();
            if worth[b] <= 0.0 {
                break;
            }
            n.mask |= 1 << b;
        }
        let mask = n.mask;
        n.main += n.tops.extract_if(.., |t| mask >> t.0 & 1 == 1).map(|t| t.1).sum::<f64>();
        n.total = 0.0;
        for v in &mut n.peers {
            v.gain = v.w
                * n.tops
                    .iter()
                    .copied()
                    .chain(v.need.decodes(mask).map(|c| (c, n.main)))
                    .map(|(c, f)| self.worth(&v.need, c, f))
                    .sum::<f64>();
            n.total += v.gain
        }
    }
    fn worth(&self, need: &Need, c: usize, f: f64) -> f64 {
        let want = self.fr[need.missing(c)];
        if want == 0.0 {
            0.0
        } else {
            want.min(f) * (1.0 - self.p.finish + self.p.finish * self.frames / want)
        }
    }
}
fn run(f: &Fleet, p: &P, seed: u64, show: bool) -> f64 {
    let (n, mut rng, nar) = (f.n, Rng(seed), f64::from(f.narrow));
    let set = |l: &Vec<Vec<u16>>| {
        l.iter()
            .map(|l| {
                let mut a = [0u64; 16];
                l.iter().for_each(|&v| a[v as usize >> 6] |= 1 << (v & 63));
                a
            })
            .collect::<Vec<_>>()
    };
    let frames = (K / 0.8 + p.margin).round();
    let cx = Cx {
        p,
        frames,
        fr: (0..=K as usize)
            .map(|m| {
                (m as f64 / 0.8
                    + (frames - K / 0.8) * (m as f64 / K).powf(0.2)
                    + if m > 0 { p.topup } else { 0.0 })
                .round()
                .min(frames)
            })
            .collect(),
        adj: set(&f.near),
        dadj: set(&f.dn),
        lag: p.lag + p.lagn * nar,
    };
    let dels: Vec<usize> = (0..n).filter(|&u| f.del[u]).collect();
    let draw = |k: usize| {
        let mut r = Rng(k as u64 * 0x9E3779B97F4A7C1);
        r.bits();
        2.0 * r.unit() - 1.0
    };
    let phys = p.physical > 0.0;
    let power: Vec<f32> = if phys {
        (0..n * n)
            .map(|i| {
                let (a, b) = (i / n, i % n);
                if a == b {
                    0.0
                } else {
                    (draw(a.min(b) * n + a.max(b)) as f32).exp2()
                        / (d2(f.xy[a], f.xy[b]).max(1e-3).powi(2) as f32)
                }
            })
            .collect()
    } else {
        vec![]
    };
    let busy_at = p.sense.powi(-4) as f32;
    let defers = |a: usize, b: usize| {
        a != b
            && if phys {
                power[a * n + b] >= busy_at
            } else {
                d2(f.xy[a], f.xy[b]) <= p.sense * p.sense + 1e-9
            }
    };
    let imp: Vec<f64> = (0..n)
        .map(|v| if f.del[v] { (f.fed[v] * 10.0 / f.dn[v].len() as f64).sqrt().min(16.0) } else { 1.0 })
        .collect();
    let parts = |v: usize| imp[v].powf(p.voicep).clamp(p.quiet.min(1.0), p.loud.max(1.0));
    let view = |u: usize, v: usize| View {
        id: v,
        base: if f.del[v] {
            (p.imp + p.impn * nar) * f.fed[v].ln()
                - p.crowd * (f.dn[v].len() as f64 / 10.0).ln()
                - p.feeders * f.feeders[v].ln()
                + p.height * f.height[v]
        } else {
            p.volw
        } + [p.back, 0.0, p.fwd][f.hops[v] + 1 - f.hops[u]],
        ..View::default()
    };
    let all = (1u64 << 42) - 1;
    let mut missing = vec![[K as u16; 42]; n];
    missing[0] = [0; 42];
    f.near[0].iter().for_each(|&v| {
        missing[v as usize][0] = (p.hellos * f.near[v as usize].len() as f64 - 50.0).max(0.0) as u16
    });
    let need_of = |m: &[u16; 42]| {
        let mut x = Need::default();
        let mut ps = vec![];
        for c in 0..42 {
            if m[c] > 0 {
                x.mask |= 1 << c;
                if m[c] < 666 {
                    ps.push((m[c], c))
                }
            }
        }
        ps.sort();
        for (s, &(m, c)) in x.part.iter_mut().zip(&ps) {
            *s = (c as u8, m);
            x.pmask |= 1 << c
        }
        x
    };
    let mut need: Vec<Need> = missing.iter().map(need_of).collect();
    let mut place = vec![0u8; n * n];
    let mut nodes: Vec<Node> = (0..n)
        .map(|u| Node {
            voice: parts(u) / (parts(u) + f.dn[u].iter().map(|&v| parts(v as usize)).sum::<f64>()),
            peers: if f.del[u] {
                f.dn[u]
                    .iter()
                    .enumerate()
                    .map(|(i, &v)| {
                        place[v as usize * n + u] = i as u8;
                        let mut x = view(u, v as usize);
                        x.need.mask = all;
                        cx.weigh(&mut x);
                        x
                    })
                    .collect()
            } else {
                vec![]
            },
            ..Node::default()
        })
        .collect();
    let steps = p.steps.round() as usize;
    let len = |s: usize| {
        6260.0
            * if s == 0 {
                p.first
            } else if s == 1 {
                p.second
            } else {
                p.step + p.taper * (s as f64 - 6.0)
            }
            .max(0.1)
    };
    let round_len = (frames * 6260.0 + (0..steps).map(|s| len(s) + 3200.0).sum::<f64>() + 3.0 * 8200.0) / 1e6;
    let (mut isvol, mut damage, mut sending) = (vec![0u8; n], vec![0.0; n], Vec::<usize>::new());
    let mut fades = vec![(false, -1e3f32); if p.burst > 0.0 { n * n } else { 0 }];
    let mut st = [0.0; 6];
    let (lg, lsh) = (p.gain.exp(), p.share.exp());
    for round in 0..300 {
        let now = 10.4 + round as f64 * round_len;
        if need.iter().all(|x| x.mask == 0) {
            if show {
                println!("{} delegates", dels.len());
                println!(
                    "{now} s, {round} rounds; turns, adjacent, useless, beacons, spilled, deferring {st:?}"
                )
            }
            return now;
        }
        let mut speakers = dels.clone();
        for v in (0..n).filter(|&v| !f.del[v]) {
            if isvol[v] > 0 {
                speakers.push(v)
            }
            let lack = need[v].mask.count_ones();
            isvol[v] = isvol[v].saturating_sub(1);
            if lack == 0 {
                continue;
            }
            let (mut needier, mut beside) = (0, 0);
            let no = f.dn[v]
                .iter()
                .map(|&u| u as usize)
                .chain(speakers[dels.len()..].iter().copied().filter(|&u| cx.adj(v, u)))
                .any(|u| {
                    f.hops[u] <= f.hops[v] && {
                        beside += 1;
                        needier += u32::from(need[u].mask.count_ones() > lack);
                        need[u].mask == need[v].mask || f64::from(needier) >= p.vols * 1.5
                    }
                });
            if !no
                && (isvol[v] > 0
                    || rng.unit()
                        < p.vols * f64::from(beside + 1) / (f.near[v].len() as f64 * f64::from(needier + 1)))
            {
                isvol[v] = 2
            }
        }
        for &u in &speakers {
            let x = &mut nodes[u];
            x.known.clear();
            (x.own, x.bid, x.dirty, x.said, x.clash) = (Claim::default(), 0, true, 0.0, 0.0);
            x.untold |= x.told.mask != need[u].mask;
            x.told = need[u]
        }
        for step in 0..=steps {
            let mut queue = std::collections::BinaryHeap::new();
            let mut says: Vec<(usize, Claim, Vec<(usize, Claim)>, i32)> = vec![];
            for &u in &speakers {
                let x = &mut nodes[u];
                let isnews = |c: usize| (p.news + 1.0 - (step - c) as f64).clamp(0.0, 1.0);
                if f.del[u] {
                    if x.dirty {
                        cx.plan(x, all & !need[u].mask)
                    }
                    if x.news {
                        x.known.sort_by_key(|k| std::cmp::Reverse((k.c.score, k.id)));
                        for i in 0..x.known.len() {
                            let k = x.known[i];
                            x.known[i].stands = k.c.on
                                && !x.known[..i].iter().any(|s| {
                                    s.stands
                                        && ((s.near || k.near || p.geo > 0.0) && cx.adj(s.id, k.id)
                                            || p.geo > 1.0 && d2(f.xy[s.id], f.xy[k.id]) < p.limit * p.limit)
                                })
                        }
                        x.clash = 0.0;
                        for (i, a) in x.known.iter().enumerate().filter(|a| a.1.stands) {
                            for b in x.known[..i].iter().filter(|b| b.stands) {
                                if p.clashfor < 12.0 && (step - a.changed.max(b.changed)) as f64 > p.clashfor
                                {
                                    continue;
                                }
                                if a.near && b.near && (a.c.mask | b.c.mask) & need[u].mask != 0
                                    || (a.near || b.near) && d2(f.xy[a.id], f.xy[b.id]) < p.limit * p.limit
                                {
                                    x.clash = x.clash.max(if a.near && b.near {
                                        p.clash / f64::from(cx.common(a.id, b.id))
                                            * (imp[u] / 2.0).min(1.0).powf(p.clashimp)
                                    } else {
                                        (p.clash2 * x.voice).min(1.0)
                                    })
                                }
                            }
                        }
                    }
                    let before = x.own;
                    if x.total > 0.0 {
                        let bias = f64::from(f.hops[u] % 3 == (round + 1) % 3)
                            * (p.phase + p.phasen * nar + p.phasel * f64::from(f.lone[u]))
                            + p.got1 * f64::from(x.got)
                            + p.swins * x.rate
                            + p.won1 * f64::from(x.won & 1)
                            + p.won2 * f64::from(x.won >> 1 & 1)
                            + p.won3 * f64::from(x.won >> 2 & 1)
                            + p.simp * imp[u].ln();
                        let full =
                            32.0 * (60.0 + x.total.ln() + p.tidy * (x.total / x.around / frames).ln() + bias);
                        let handicap = if before.on { 0 } else { (p.sticky * step as f64) as i32 };
                        let mut score = full as i32;
                        if before.on
                            && (before.mask & x.mask != 0)
                            && ((score - before.score).abs() as f64 <= p.same
                                || p.rebid > 0.0 && score > before.score)
                        {
                            score = before.score
                        }
                        let mut ok = !x.known.iter().any(|k| {
                            k.stands && (k.near || k.intf) && (k.c.score + handicap, k.id) > (score, u)
                        }) && (before.on
                            || step > 0 && (step as f64) < steps as f64 - p.lastclaim);
                        if ok {
                            let stronger: Vec<&Known> = x
                                .known
                                .iter()
                                .filter(|k| k.stands && (k.c.score + handicap, k.id) > (score, u))
                                .collect();
                            let (mut served, mut spoilt, mut rivals, bid) = (
                                0.0,
                                0.0,
                                0.0,
                                score.min(if x.bid == 0 && p.mute > 0.0 { score } else { x.bid }),
                            );
                            for v in &x.peers {
                                let mut h = stronger.iter().filter(|k| cx.adj(k.id, v.id));
                                match (h.next(), h.next()) {
                                    (None, _) => {
                                        served += v.gain;
                                        if (v.bid, v.id) > (bid, u) && x.known.iter().all(|k| k.id != v.id) {
                                            rivals += 1.0
                                        }
                                    }
                                    (Some(k), None) => {
                                        spoilt += v
                                            .need
                                            .decodes(k.c.mask)
                                            .map_or(0.0, |c| v.w * cx.worth(&v.need, c, frames))
                                    }
                                    _ => {}
                                }
                            }
                            ok = served > lg * spoilt
                                && served > lsh * x.total
                                && (before.on
                                    || rivals
                                        < (p.imp0 * p.impat.powi(step as i32 - 1))
                                            .min(p.sorted.powi((steps - step - 1) as i32)));
                            if ok && !before.on && p.rebid > 0.0 {
                                score +=
                                    (32.0 * p.rebid * ((served - spoilt).max(0.01 * served) / x.total).ln())
                                        as i32
                            }
                        }
                        x.own = Claim { score, mask: x.mask, rev: before.rev, on: ok };
                    } else {
                        x.own = Claim { rev: before.rev, ..Claim::default() }
                    }
                    if x.own.on != before.on || x.own.on && x.own != before {
                        x.own.rev += 1;
                        x.changed = step
                    }
                    x.news = p.clashfor < 12.0 && x.clash > 0.0;
                }
                if step == steps {
                    continue;
                }
                let count = if step == 0 {
                    x.voice
                        * (f.dn[u].len() as f64 * p.q0 / 36.0).clamp(p.q0, p.q0 * 1.67)
                        * if x.own.score > 0 { p.bidder } else { 1.0 }
                        * if x.untold { 1.0 } else { p.unchanged }
                } else {
                    let near = || x.known.iter().filter(|k| k.near);
                    let own = if x.own.on && near().any(|k| k.stands) {
                        p.ownclash
                    } else {
                        (p.own * f64::from(x.own.rev > 0) * isnews(x.changed.min(step)))
                            .max(p.hold * f64::from(x.own.on))
                    };
                    let echoes = near()
                        .filter(|k| k.stands || !k.c.on)
                        .map(|k| isnews(k.changed) * if k.c.on { 1.0 } else { p.echooff })
                        .fold(0.0, f64::max);
                    let warns = x.known.iter().any(|k| k.intf && step <= k.changed + 1);
                    own.max(
                        (x.voice * p.echo * echoes.max(p.warn * f64::from(warns)))
                            .max(x.clash.min(p.cap * x.voice))
                            .max((x.voice * p.needs * f64::from(x.untold)).min(1.0))
                            .max((x.voice * p.chat * (1.0 - 1.0 / parts(u))).min(1.0)),
                    )
                };
                let count = (count.min(p.most) + rng.unit()) as usize;
                if count == 0 {
                    continue;
                }
                let mut ks: Vec<&Known> = x
                    .known
                    .iter()
                    .filter(|k| {
                        k.matters
                            && (k.c.on && (k.stands || p.fallen > 0.0)
                                || ((step - k.changed) as f64) < p.offfor)
                    })
                    .collect();
                ks.sort_by_key(|k| {
                    std::cmp::Reverse((k.near && k.stands, k.near && isnews(k.changed) > 0.0, k.changed))
                });
                ks.truncate(p.repeat.round() as usize);
                let bytes = p.bytes
                    + if step == 0 { 16.0 } else { 0.0 }
                    + 6.0 * f64::from(x.own.on)
                    + 3.0 * f64::from(need[u].pmask.count_ones())
                    + ks.iter().map(|k| if k.c.on { p.onbytes } else { p.offbytes }).sum::<f64>();
                (x.bid, x.untold) = (x.own.score, false);
                for _ in 0..count {
                    queue.push((-((rng.unit() * len(step) + rng.unit() * 300.0) as i32), 0, says.len()))
                }
                says.push((
                    u,
                    x.own,
                    ks.iter().map(|k| (k.id, k.c)).collect(),
                    100 + 4 * (bytes as i32 + 28),
                ));
            }
            if step == steps {
                break;
            }
            let mut air: Vec<(i32, i32, usize)> = vec![];
            let mut sent = vec![];
            while let Some((t, _, i)) = queue.pop() {
                let (t, u) = (-t, says[i].0);
                air.retain(|a| a.1 > t);
                match air.iter().filter(|a| a.2 == u || a.0 + 20 <= t && defers(a.2, u)).map(|a| a.1).max() {
                    Some(until) => queue.push((-(until + 20 * (rng.bits() % 16) as i32), 0, i)),
                    None => {
                        air.push((t, t + says[i].3, u));
                        sent.push((t, t + says[i].3, i, u))
                    }
                }
            }
            let mut others = vec![];
            for (at, &(t, end, i, u)) in sent.iter().enumerate() {
                let (_, own, ref claims, _) = says[i];
                st[3] += 1.0;
                others.clear();
                others.extend(
                    sent[..at]
                        .iter()
                        .rev()
                        .take_while(|s| s.0 + 2500 > t)
                        .filter(|s| s.1 > t)
                        .chain(sent[at + 1..].iter().take_while(|s| s.0 < end))
                        .map(|s| s.3)
                        .filter(|&o| d2(f.xy[o], f.xy[u]) < if phys { 12.0 } else { 4.0 }),
                );
                if f64::from(end) > len(step) + 1750.0 {
                    st[4] += 1.0;
                    others.extend(sending.iter().copied().filter(|&s| s != u && !defers(s, u)));
                    f.near[u].iter().for_each(|&v| damage[v as usize] += 0.4);
                    if f64::from(end) > len(step) + 5000.0 && sending.iter().any(|&s| defers(s, u)) {
                        continue;
                    }
                }
                for &v in &f.dn[u] {
                    let v = v as usize;
                    if p.ideal < 1.0
                        && (if phys {
                            others.contains(&v)
                                || power[u * n + v]
                                    < 2.5 * (0.07 + others.iter().map(|&o| power[o * n + v]).sum::<f32>())
                        } else {
                            others.iter().any(|&o| o == v || cx.adj(o, v))
                        })
                    {
                        continue;
                    }
                    if p.ideal < 2.0
                        && (if p.burst > 0.0 {
                            0.5 + 0.5
                                * draw(
                                    ((round * 16 + (step as f64 * 0.04 / p.burst) as usize + 1) * n + u) * n
                                        + v,
                                )
                        } else {
                            rng.unit()
                        }) < 0.2
                    {
                        continue;
                    }
                    let x = &mut nodes[v];
                    let at = if f.del[u] {
                        place[u * n + v] as usize
                    } else {
                        (f.dn[v].len()..x.peers.len()).find(|&i| x.peers[i].id == u).unwrap_or_else(|| {
                            x.peers.push(view(v, u));
                            x.peers.len() - 1
                        })
                    };
                    let peer = &mut x.peers[at];
                    peer.bid = own.score;
                    let was = std::mem::take(&mut peer.silent);
                    if peer.need != need[u] || was > 0 && p.stale != 0.0 {
                        peer.need = need[u];
                        cx.weigh(peer);
                        x.dirty = true
                    }
                    for &(id, c) in [(u, own)].iter().chain(claims).filter(|c| c.1.rev > 0) {
                        if id == v {
                            if c.rev < x.own.rev {
                                x.changed = step
                            }
                            continue;
                        }
                        match x.known.iter_mut().find(|k| k.id == id) {
                            Some(k) => {
                                if c.rev != k.c.rev {
                                    k.changed = step;
                                    x.news = true
                                }
                                if c.rev > k.c.rev {
                                    k.c = c
                                }
                            }
                            None => {
                                let near = cx.adj(v, id);
                                let intf = !near && d2(f.xy[v], f.xy[id]) < p.limit * p.limit;
                                x.known.push(Known {
                                    id,
                                    c,
                                    near,
                                    intf,
                                    matters: near || intf || p.twohop > 0.0 && cx.common(v, id) > 0,
                                    changed: step,
                                    stands: false,
                                    echoes: 0.0,
                                });
                                x.news = true
                            }
                        }
                    }
                }
            }
        }
        let mut winners: Vec<usize> = dels.iter().copied().filter(|&u| nodes[u].own.on).collect();
        let salt = rng.bits() as usize;
        winners.sort_by_key(|u| (u ^ salt) & 1023);
        sending.clear();
        for &u in &winners {
            st[0] += 1.0;
            if sending.iter().any(|&s| cx.adj(s, u)) {
                st[1] += 2.0;
                f.near[u].iter().for_each(|&v| damage[v as usize] += 12.0)
            } else {
                sending.push(u)
            }
        }
        for &u in &dels {
            let x = &mut nodes[u];
            x.peers.truncate(f.dn[u].len());
            x.got = false;
            x.won = x.won << 1 | u32::from(x.own.on);
            x.rate += p.learn * (f64::from(x.own.on) - x.rate);
            for v in &mut x.peers {
                v.bid = 0;
                v.silent = v.silent.saturating_add(1);
                if f64::from(v.silent) > p.last {
                    v.need = Need::default()
                }
                let mut h = x.known.iter().filter(|k| k.stands && (k.id == v.id || cx.adj(k.id, v.id)));
                match (x.own.on, h.next(), h.next()) {
                    (false, Some(k), None) => {
                        if let Some(c) = v.need.decodes(k.c.mask) {
                            v.need.sent(c, K)
                        }
                    }
                    (true, None, _) => {
                        for t in &x.tops {
                            v.need.sent(t.0, t.1 * 0.8)
                        }
                        if let Some(c) = v.need.decodes(x.mask) {
                            v.need.sent(c, x.main * 0.8)
                        }
                    }
                    _ => {}
                }
                cx.weigh(v)
            }
        }
        if round == 0 {
            (0..n).for_each(|v| damage[v] += p.hellos * f.near[v].len() as f64)
        }
        let mut line = vec![];
        for &u in &sending {
            let rivals: Vec<usize> = sending
                .iter()
                .copied()
                .filter(|&s| s != u && (phys || d2(f.xy[s], f.xy[u]) <= 4.0))
                .collect();
            let pace = 1.0 / (1 + rivals.iter().filter(|&&s| defers(s, u)).count()) as f64;
            st[5] += f64::from(pace < 1.0);
            let (tops, mask, mut main) = (nodes[u].tops.clone(), nodes[u].mask, nodes[u].main);
            let mut gained = 0;
            if p.fillup > 0.0 {
                main = frames - tops.iter().map(|t| t.1).sum::<f64>()
            }
            for &v in &f.near[u] {
                let v = v as usize;
                if need[v].mask == 0
                    || if phys {
                        power[u * n + v]
                            < 2.5
                                * (0.07
                                    + rivals
                                        .iter()
                                        .filter(|&&s| !defers(s, u))
                                        .map(|&o| power[o * n + v])
                                        .sum::<f32>())
                    } else {
                        rivals.iter().any(|&s| cx.adj(s, v) && !defers(s, u))
                    }
                {
                    continue;
                }
                let (mut t, mut any, loss) =
                    (now, false, if p.spread > 0.0 { 0.2 + p.spread * draw((n + u) * n + v) } else { 0.2 });
                for (c, fr) in tops.iter().copied().chain(need[v].decodes(mask).map(|c| (c, main))) {
                    let end = t + fr * 0.00626;
                    if missing[v][c] > 0 {
                        let got = if p.burst == 0.0 {
                            fr * (1.0 - loss)
                                + (fr * 0.16).sqrt()
                                    * (-2.0 * (1.0 - rng.unit()).ln()).sqrt()
                                    * (6.2832 * rng.unit()).cos()
                        } else {
                            let (fd, mut at, mut clear) = (&mut fades[u * n + v], t, 0.0);
                            while at < end {
                                if at >= f64::from(fd.1) {
                                    let mem = (-(at - f64::from(fd.1)) / (p.burst * (1.0 - loss))).exp();
                                    fd.0 = rng.unit() < loss + (f64::from(!fd.0) - loss) * mem;
                                    fd.1 = (at + 1e-3
                                        - (1.0 - rng.unit()).ln()
                                            * if fd.0 { p.burst } else { p.burst * (1.0 - loss) / loss })
                                        as f32
                                }
                                if !fd.0 {
                                    clear += f64::from(fd.1).min(end) - at
                                }
                                at = f64::from(fd.1)
                            }
                            clear / 0.00626
                        };
                        missing[v][c] = missing[v][c]
                            .saturating_sub((got * pace - 0.8 * damage[v] * fr / frames).round() as u16);
                        any = true;
                        if missing[v][c] == 0 {
                            nodes[v].got = true;
                            gained += 1
                        }
                    }
                    t = end;
                }
                if any {
                    need[v] = need_of(&missing[v])
                }
            }
            st[2] += f64::from(gained == 0);
            if show {
                line.push((f.hops[u], u, bits(mask).collect::<Vec<_>>(), tops.len(), gained))
            }
        }
        damage.fill(0.0);
        if show {
            line.sort();
            println!(
                "{round:3} {}",
                line.iter()
                    .map(|x| format!("h{}:{}{:?}{}{}", x.0, x.1, x.2, "t".repeat(x.3), x.4))
                    .collect::<Vec<_>>()
                    .join(" ")
            )
        }
    }
    2000.0
}
