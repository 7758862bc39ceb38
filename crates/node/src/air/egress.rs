//! The one way onto the air. It keeps all talk within its share of the air, and within any cap.
//!
//! A sender waits until its [`Class`] [is ready](Egress::is_ready), usually with a [`Turn`](super::Turn), and then
//! calls [`send`](Egress::send), which charges the frame to that class.

use std::{collections::VecDeque, time::Duration};

use driftnet_base::{
    BoatId, ChunkId, ControlSlots, Half, MAX_DATAGRAM, Neighbours, Radio, RadioKind, RadioNumber, Rng, Time,
};
use driftnet_release::{Allowance, Symbol, Verified};

use super::{
    account::{Account, Charge},
    budget::{Budget, LastFrame},
    census::Census,
    limit::Limit,
    paced::Paced,
    shares::{ANY, CLASSES, Class},
    timers, yielding,
};
use crate::{
    context::Context,
    wire::{self, Message, Unsealed},
};

/// Bytes in a usual offer, advert or inventory.
pub(super) const SMALL_FRAME: usize = 64;
/// While a schedule runs under a cap, no class has more than this share of what the cap allows.
const MAX_SHARE_BESIDE_SPELLS: f64 = 0.07;
/// A [stagger](Egress::stagger) is this part of a spacing, which under any cap is about time for a small frame from each neighbour.
const STAGGERS_IN_A_SPACING: u32 = 16;

pub(crate) struct Egress {
    number: RadioNumber,
    radio: Radio,
    rng: Rng,
    /// How many neighbours there are.
    crowd: usize,
    pub census: Option<Census>,
    budgets: [Budget; CLASSES],
    account: Account,
    /// The frames that are ready for the radio, most urgent first.
    frames: VecDeque<(Class, Option<BoatId>, Unsealed)>,
    /// When the latest unbroken run of symbols, sent or heard, began and ended.
    symbols: Option<(Time, Time)>,
    slots: Option<ControlSlots>,
    piggybacked: Vec<Message>,
    /// What goes with each greeting and beacon as it leaves.
    pub(super) enclosure: Option<Message>,
    paced: Paced,
    /// No symbol is sent before this.
    quiet_until: Time,
    /// Before this, talk that [can wait](Class::can_wait) is sent only if there are control slots.
    pub hushed_until: Time,
    /// Whether each symbol goes as two frames. The floor's stay whole, so that they reach any station.
    pub sends_halves: bool,
}

impl Egress {
    pub fn new(now: Time, number: RadioNumber, radio: Radio, mut rng: Rng) -> Self {
        let needs_a_census = radio.kind == RadioKind::Channel && radio.is_capped();
        let census = needs_a_census.then(|| Census::new(now, &radio, &mut rng));
        Self {
            number,
            radio,
            rng,
            crowd: 0,
            census,
            budgets: Class::ALL.map(|class| Budget::new(class.share().savings)),
            account: Account::new(radio),
            frames: VecDeque::new(),
            symbols: None,
            slots: None,
            piggybacked: Vec::new(),
            enclosure: None,
            paced: Paced::new(),
            quiet_until: Time::default(),
            hushed_until: Time::default(),
            sends_halves: false,
        }
    }

    /// Sends messages in one frame, to one neighbour or to all. On a channel everyone hears it either way.
    pub fn send(&mut self, cx: &mut Context, class: Class, to: Option<BoatId>, messages: &[Message]) {
        let now = cx.now;
        let proof_len = cx.prover.adds(now, self.number, messages);
        let len = wire::size(messages) + proof_len.unwrap_or(0);
        let cost = self.cost(now, class, len) * self.copies(to);
        let budget = &mut self.budgets[class as usize];
        budget.charge(now, cost);
        // A crowd that started together would otherwise fall silent together, for so long that it was forgotten.
        let is_in_step = class == Class::Hello && budget.last.is_none() && self.census.is_some();
        let jitter = if is_in_step { self.rng.f64() } else { 0.75 + self.rng.f64() / 2.0 };
        budget.last = Some(LastFrame { at: now, len, jitter });
        if class.is_piggybacked() && self.slots.is_some() {
            self.piggybacked.retain(|old| messages.iter().all(|new| !old.is_same_kind(new)));
            return self.piggybacked.extend_from_slice(messages);
        }
        let mut messages = std::borrow::Cow::from(messages);
        if let Some(enclosure) = &self.enclosure
            && (class == Class::Beacon || yielding::is_a_greeting(&messages))
        {
            messages.to_mut().push(enclosure.clone());
            if !wire::fits(&messages) {
                messages.to_mut().pop();
            }
        }
        while class == Class::Beacon
            && let Some(waiting) = self.piggybacked.pop()
        {
            messages.to_mut().push(waiting);
            if !wire::fits(&messages) || wire::repeats_a_kind(&messages) {
                messages.to_mut().pop();
            }
        }
        if cx.prover.adds(now, self.number, &messages).is_some() {
            cx.prover.prove(now, self.number, &mut self.rng, messages.to_mut(), self.slots.is_some());
        }
        let datagram = cx.sealer.messages(&messages);
        if to.is_none() && self.is_metered() && !self.goes_at_once(now, class, datagram.datagram_size()) {
            self.paced.add(class, datagram);
        } else {
            self.transmit(now, class, to, datagram);
        }
    }

    pub fn send_symbol(
        &mut self,
        cx: &mut Context,
        to: Option<BoatId>,
        chunk: ChunkId,
        symbol: &Verified<Symbol>,
        is_floor: bool,
    ) {
        let now = cx.now;
        self.saw_symbol(now);
        let mut send = |egress: &mut Self, symbol: &Verified<Symbol>| {
            egress.transmit(now, Class::Control, to, cx.sealer.symbol(chunk, symbol, is_floor));
        };
        if self.sends_halves && !is_floor {
            let halves = Half::in_order(symbol.number).into_iter().filter_map(|it| symbol.verified_half(it));
            halves.for_each(|half| send(self, &half));
        } else {
            send(self, symbol);
        }
    }

    /// Clears the air for a rollback that is news, where symbols could drown it.
    pub fn clear_the_way(&mut self, now: Time) {
        self.paced.allow_haste();
        self.account.reserve(now);
        if self.radio.kind == RadioKind::Channel {
            self.quiet_until = now + timers::QUIET_PERIOD;
        }
    }

    /// Call when a frame for one neighbour had to go to all, at so many `addresses`. A cap must hold all the same.
    pub fn went_to_everyone(&mut self, now: Time, len: usize, addresses: usize) {
        if self.limit() < 1.0 {
            let extra = self.copies(None).max(addresses as u32) - 1;
            self.account.sent(now, self.charge(len, false), extra);
        }
    }

    pub fn pop_frame(&mut self) -> Option<(Option<BoatId>, Unsealed)> {
        self.frames.pop_front().map(|(_, to, datagram)| (to, datagram))
    }

    pub(super) fn set_crowd(&mut self, now: Time, crowd: usize) {
        if crowd > std::mem::replace(&mut self.crowd, crowd) {
            self.paced.met_a_neighbour(now);
        }
    }

    pub(super) fn deadline(&self) -> Time {
        self.paced.deadline().max(self.room_for_talk_at())
    }

    pub(super) fn poll(&mut self, now: Time, neighbours: &Neighbours) {
        if now >= self.room_for_talk_at()
            && let Some((to, datagram)) = self.paced.poll(now, &self.radio, &mut self.rng, neighbours)
        {
            self.transmit(now, Class::Background, Some(to), datagram);
        }
    }

    /// Only a broadcast that is not paced reaches a station that this one has not heard.
    fn goes_at_once(&mut self, now: Time, class: Class, len: usize) -> bool {
        let airtime = self.radio.airtime(len) * self.copies(None);
        class == Class::Hello || class.is_urgent() && self.paced.hastens(now, class, airtime)
    }

    fn transmit(&mut self, now: Time, class: Class, to: Option<BoatId>, datagram: Unsealed) {
        self.account.sent(now, self.charge(datagram.datagram_size(), datagram.is_symbol()), self.copies(to));
        let place = self.frames.partition_point(|&(other, ..)| other <= class);
        self.frames.insert(place, (class, to.filter(|_| self.radio.kind == RadioKind::Links), datagram));
    }

    fn copies(&self, to: Option<BoatId>) -> u32 {
        if self.radio.kind == RadioKind::Links && to.is_none() { self.crowd.max(1) as u32 } else { 1 }
    }
}

/// The radio's [account](super::account).
impl Egress {
    /// Call for each frame that is heard.
    pub fn heard(&mut self, now: Time, len: usize, is_symbol: bool) {
        self.account.heard(now, self.charge(len, is_symbol));
    }

    fn charge(&self, len: usize, is_symbol: bool) -> Charge {
        Charge { len, is_symbol, has_schedule: self.slots.is_some() }
    }

    /// The share of the radio's time that deliveries may take just now.
    pub fn limit(&self) -> f64 {
        self.account.limit()
    }

    /// Keeps deliveries to this share, for the sake of other traffic. A share of 1 leaves it no room.
    pub fn leave_room(&mut self, share: f64) {
        self.account.change_limit(|limit| limit.room = share);
    }

    /// Has frames priced, and an order's spells sized, by the rate that the radio truly has.
    pub(super) fn set_rate(&mut self, bits_per_second: u64) {
        self.radio.bits_per_second = bits_per_second;
        self.account.change_limit(|limit| limit.radio.bits_per_second = bits_per_second);
    }

    pub fn is_yielding(&self) -> bool {
        self.terms().is_yielding()
    }

    /// Keeps deliveries to what an operator has ordered.
    pub fn obey(&mut self, order: Allowance) {
        self.account.change_limit(|limit| limit.order = order);
    }

    /// What the [limit](Self::limit) is made of.
    pub(super) fn terms(&self) -> &Limit {
        self.account.terms()
    }

    /// When the account next has room for a delivery.
    pub fn room_at(&self, now: Time) -> Time {
        self.account.room_for_a_delivery_at(now)
    }

    /// On links a station alone fills its radio's sending side, so under a cap its talk waits for its own column.
    fn is_metered(&self) -> bool {
        self.radio.kind == RadioKind::Links && self.radio.is_capped()
    }

    /// When that column lets talk go on, whatever its classes have saved up.
    fn room_for_talk_at(&self) -> Time {
        let ahead = self.idle_at().0.saturating_sub(timers::MAX_AHEAD_OF_CAP.as_micros() as u64);
        Time(if self.is_metered() { ahead } else { 0 })
    }

    /// Until when a frame that is due now may have to give way. A whole crowd reports at once, so each boat draws its own moment.
    pub(super) fn gives_way_until(&mut self, now: Time, class: Class) -> Time {
        let longest = self.spacing(now) * class.gives_way(self.radio.kind);
        if longest.is_zero() { now } else { now.between(&mut self.rng, Duration::ZERO, longest) }
    }

    /// When to ask for air for a frame that a whole crowd has due now. On a capped channel each boat draws a moment, so that
    /// the later ones overhear the earlier, and find the account in debt.
    pub fn stagger(&mut self, now: Time) -> Time {
        let longest = self.spacing(now) / STAGGERS_IN_A_SPACING;
        if longest.is_zero() || self.is_metered() {
            now
        } else {
            now.between(&mut self.rng, Duration::ZERO, longest)
        }
    }

    /// When such a frame should ask again, unless there is room for it now. On links nobody overhears how full a
    /// neighbour's radio is, so no room is counted on.
    pub(super) fn put_off(&mut self, now: Time, class: Class) -> Option<Time> {
        match self.is_metered() {
            true => Some(Time::NEVER),
            false => {
                (now < self.account.in_credit_at()).then(|| self.spread(self.account.in_credit_at(), class))
            }
        }
    }
}

/// The shares.
impl Egress {
    /// Whether the class has air for one more frame.
    pub fn is_ready(&self, now: Time, class: Class) -> bool {
        let pool = self.budgets[class as usize].pool_ready_at();
        let is_hushed = now < self.hushed_until && self.slots.is_none() && class.can_wait();
        !is_hushed
            && self.share(now, class) > 0.0
            && now >= self.equal_part_at(now, class).min(pool).max(self.spaced_at(now, class))
    }

    /// Charges the class for a neighbour's frame of so many bytes.
    pub fn overheard(&mut self, now: Time, class: Class, len: usize) {
        let cost = self.cost(now, class, len);
        self.budgets[class as usize].charge(now, cost);
    }

    /// Charges the class for a neighbour's frame only if the pool has air for it, and returns whether it has. The
    /// caller ignores any other frame.
    pub fn admit(&mut self, now: Time, class: Class, len: usize) -> bool {
        let has_air = now >= self.budgets[class as usize].pool_ready_at();
        if has_air {
            self.overheard(now, class, len);
        }
        has_air
    }

    /// Forgets what the class has spent. Call it only for a reason that a liar cannot fake, such as a new record.
    pub fn refill(&mut self, class: Class) {
        self.budgets[class as usize].refill();
    }

    /// How long each boat should leave between frames of this class and length, if all its neighbours send them too.
    pub fn period(&self, now: Time, class: Class, len: usize) -> Duration {
        let longest = match class {
            Class::Hello => self.longest_hello_period(),
            _ => self.radio.stretched(timers::MAX_PERIOD),
        };
        (self.cost(now, class, len) * self.crowd.max(1) as u32).min(longest)
    }

    fn longest_hello_period(&self) -> Duration {
        self.radio.slowed(timers::MAX_HELLO_PERIOD).min(timers::MAX_PERIOD)
    }

    /// Whether there is a cap, and hellos this long can slow down no further. Longer ones would then take more of it.
    pub fn hellos_strain_a_cap(&self, now: Time, len: usize) -> bool {
        self.radio.is_capped() && self.period(now, Class::Hello, len) >= self.longest_hello_period()
    }

    /// The time in which every neighbour can send one small frame within a cap, or zero with no cap.
    pub fn spacing(&self, now: Time) -> Duration {
        self.period(now, Class::Advert, SMALL_FRAME)
    }

    /// A moment soon after `at`, for a frame that every neighbour has the same reason to send then.
    pub fn spread(&mut self, at: Time, class: Class) -> Time {
        let spread = self.period(at, class, 0).min(self.radio.stretched(timers::MAX_SPREAD));
        at.between(&mut self.rng, Duration::ZERO, spread)
    }

    /// When a sender whose class is not ready should ask again. The moment is always after `now`.
    pub(super) fn ask_again_at(&mut self, now: Time, class: Class) -> Time {
        let latest = now.between(&mut self.rng, timers::RECHECK_INTERVAL / 2, timers::RECHECK_INTERVAL);
        let pool_ready_at = self.budgets[class as usize].pool_ready_at();
        let pool = self.spread(pool_ready_at.min(latest), class);
        let ready = self.equal_part_at(now, class).min(pool).max(self.spaced_at(now, class));
        // To ask sooner would undo the spread. A crowd would then collide, and nobody would overhear that the pool is spent.
        let keeps_spread = self.radio.is_capped() && pool_ready_at <= latest;
        let latest = if keeps_spread { latest.max(pool) } else { latest };
        if ready > now { ready.min(latest) } else { latest }
    }

    fn equal_part_at(&self, now: Time, class: Class) -> Time {
        let last = self.budgets[class as usize].last;
        match (last, self.census.filter(|_| class.waits_for_a_census())) {
            (Some(sent), _) => sent.at + self.period(now, class, sent.len).mul_f64(sent.jitter),
            (None, Some(census)) => census.first_part_at(self.period(now, class, SMALL_FRAME)),
            (None, None) => now,
        }
    }

    fn spaced_at(&self, now: Time, class: Class) -> Time {
        let last = self.budgets[class as usize].last.filter(|_| class.is_spaced_under_a_cap());
        let spaced = last.map_or(now, |sent| sent.at + self.spacing(now));
        let census = self.census.filter(|_| class.waits_for_a_census());
        let spaced = census.map_or(spaced, |census| spaced.max(census.ends_at));
        if class.is_urgent() { spaced } else { spaced.max(self.room_for_talk_at()) }
    }

    /// The time in which the class earns a frame of so many bytes.
    fn cost(&self, now: Time, class: Class, len: usize) -> Duration {
        let seconds = self.radio.airtime(len).as_secs_f64() / self.share(now, class);
        Duration::try_from_secs_f64(seconds).unwrap_or(timers::MAX_PERIOD)
    }

    fn share(&self, now: Time, class: Class) -> f64 {
        let share = class.share();
        let usual = if self.is_busy(now) { share.busy } else { share.idle };
        if !self.radio.is_capped() {
            usual
        } else if self.slots.is_some() && share.capped != ANY {
            // A schedule's spells fill the cap, so talk has only its usual share of what that allows.
            share.capped.min(usual * self.radio.slowdown() * self.radio.share).min(MAX_SHARE_BESIDE_SPELLS)
        } else if self.is_busy(now) {
            share.capped.min(usual * self.radio.slowdown())
        } else {
            share.capped
        }
    }
}

/// What the air is like.
impl Egress {
    /// How many neighbours hear a frame that is addressed to one of them.
    pub fn listeners(&self) -> usize {
        if self.radio.kind == RadioKind::Channel { self.crowd.max(1) } else { 1 }
    }

    /// Call for each symbol that is heard.
    pub fn saw_symbol(&mut self, now: Time) {
        let run =
            self.symbols.filter(|_| self.symbols_within(now, self.in_slower_rounds(timers::IDLE_AFTER)));
        self.symbols = Some((run.map_or(now, |(first, _)| first), now));
    }

    /// Whether a symbol has been sent or heard so lately.
    pub fn symbols_within(&self, now: Time, span: Duration) -> bool {
        self.symbols.is_some_and(|(_, last)| now - last < span)
    }

    /// Whether a release is moving nearby.
    pub fn is_busy(&self, now: Time) -> bool {
        // A release takes as much longer as the limit is below the cap.
        let longest = timers::MAX_BUSY.mul_f64(self.radio.share / self.limit());
        let idle_after = self.in_slower_rounds(timers::IDLE_AFTER);
        self.symbols.is_some_and(|(first, last)| now - last < idle_after && now - first < longest)
    }

    /// A wait that suits the rounds of a silent channel, made as much longer as other traffic makes those.
    pub fn in_slower_rounds(&self, wait: Duration) -> Duration {
        wait.mul_f64(self.slowdown_by_traffic())
    }

    pub fn slowdown_by_traffic(&self) -> f64 {
        self.terms().slowdown_by_traffic()
    }

    /// When the radio's queue, which nobody can see, should be empty. Symbols wait for it, so that a rollback never
    /// waits behind them.
    pub fn idle_at(&self) -> Time {
        self.account.own_paid_at()
    }

    /// When a symbol may next be sent without running into a control slot, or into a rollback's quiet period.
    pub fn clear_at(&self, now: Time) -> Time {
        let clear = self
            .slots
            .as_ref()
            .map_or(now, |slots| slots.clear_at(now, self.radio.bare_airtime(MAX_DATAGRAM)));
        clear.max(self.quiet_until)
    }

    /// Whether this is a rollback's quiet period, in which no symbol may be sent.
    pub fn is_quiet_period(&self, now: Time) -> bool {
        now < self.quiet_until
    }

    /// `None` means that a frame can be heard at any time.
    pub fn set_control_slots(&mut self, slots: Option<ControlSlots>) {
        self.slots = slots;
    }

    pub fn has_control_slots(&self) -> bool {
        self.slots.is_some()
    }

    /// The last safe moment of the first control slot that ends after `after`, and is not reserved.
    pub fn end_of_open_slot(&self, after: Time) -> Option<Time> {
        let ControlSlots { slots, reserved } = self.slots.as_ref()?;
        slots
            .iter()
            .filter(|slot| !reserved.contains(&slot.start))
            .map(|slot| slot.end)
            .find(|&end| end > after)
    }

    /// A moment in the next control slot, or `now` if there is none.
    pub fn next_slot(&mut self, now: Time, may_be_reserved: bool) -> Time {
        self.slots.as_ref().and_then(|slots| slots.next(now, &mut self.rng, may_be_reserved)).unwrap_or(now)
    }
}
