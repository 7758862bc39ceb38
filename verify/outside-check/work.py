"""The kinds of run. Each says how the fleet is set up, what the operators do, and what goes wrong."""

from dataclasses import dataclass, field, replace

Weights = dict[str, float]

# The names are methods of `Faults`.
CRASHES: Weights = {"tamper": 2, "pause": 1}
OLD_DISKS: Weights = CRASHES | {"put_back": 1.2}
BOAT_FAULTS: Weights = {
    **{"kill": 3, "terminate": 1, "ambush": 6, "power_cut": 3, "pause": 3, "corrupt": 8, "hurt_second": 3},
    **{"old_disk": 3, "blank_disk": 1, "empty_disk": 0.5},
    **{"full_disk": 2, "read_only_disk": 2, "hung_disk": 2},
}
SHORE_FAULTS: Weights = {
    **{"kill": 2, "ambush": 5, "power_cut": 1, "pause": 2, "corrupt": 2, "hurt_second": 2},
    **{"old_disk": 2, "blank_disk": 0.3, "full_disk": 1.5, "read_only_disk": 1.5, "hung_disk": 2},
}
AT_A_START: Weights = {"swap_under_the_detector": 8, "start_with_hung": 4, "typo": 4, "spoil_the_fallback": 6}
# These are methods of `Mishaps`.
OUTAGES = ("kill_shore", "freeze", "kill_member", "black_out", "cut_backhaul", "lose_majority")
LOSSES = ("put_shore_back", "destroy", "lose_every_member")


@dataclass(frozen=True)
class Work:
    """The defaults make the run called `disks`."""

    boats: int = 18
    # How long the faults last, and how long the fleet then has to catch up.
    seconds: int = 240
    catch_up_s: int = 240
    mbps: int = 4
    # These three are Driftnet's defaults.
    share: float = 1
    history: int = 64
    deltas: int = 12
    # Whether stations on `links` are told their neighbours, or must find them by broadcast.
    lists_neighbours: bool = True
    has_health: bool = True
    # Whether some detectors refuse some versions for good.
    is_fussy: bool = False
    # Whether models are sometimes corrupted during their `check`, and the detector's commands take a moment.
    is_rough: bool = False
    # Whether detectors load `current` by themselves at boot, against the manual's advice.
    is_eager: bool = False
    # Whether another fleet's shore, which has stolen the frame key, lies at the far end.
    has_stranger: bool = False
    captured: int = 0
    # Methods of `Pipeline`, which it runs in a shuffled order, and a factor on its pauses.
    jobs: tuple[str, ...] = ("rollout", "rollout", "sick_rollout", "by_hand", "by_hand", "rotate")
    pace: float = 1
    # Options for each rollout that runs to its end.
    plan: tuple[str, ...] = ("--stages", "30,100", "--soak", "10s")
    # Methods of `Officer`, and of `Faults`. Each has a thread of its own.
    duties: tuple[str, ...] = ("roll_back_at_random", "steer", "do_chores")
    troubles: tuple[str, ...] = ("hurt_detectors", "partitions", "webhook_outages")
    # What strikes one station at a time, and how many boats are struck at once.
    boat_faults: Weights = field(default_factory=lambda: BOAT_FAULTS)
    shore_faults: Weights = field(default_factory=lambda: SHORE_FAULTS)
    at_once: int = 4
    # Whether daemons are also killed within 30 ms of what they log.
    aims: bool = False
    # With either of these, the package `several` plays and judges the run.
    more_shores: tuple[str, ...] = ()
    more_tracks: tuple[str, ...] = ()
    # Whether boats run under the launcher, and programs and configs are released beside the models.
    has_upgrades: bool = False
    # Whether orders come through the API, and the keys are in SoftHSM or behind a command.
    has_api: bool = False
    # How long an operator of `several` waits for a rollout before going on to the next.
    patience_s: int = 40
    # Whether the package `daily` adds its operators, faults and checks to those of `several`.
    is_daily: bool = False
    # Whether most stations have a second radio, and some send other traffic on a channel.
    has_two_radios: bool = False
    # Whether boats have the command `may_switch`, and whether each version needs two people.
    has_moments: bool = False
    has_two_people: bool = False
    # The sizes of the models that `several` publishes.
    sizes: tuple[int, ...] = (20_000, 20_000, 200_000)

    def without(self, names: list[str]) -> "Work":
        """This work with some faults left out. The name `all` stands for every fault."""

        def keeps(name: str) -> bool:
            return name not in names and "all" not in names

        return replace(
            self,
            troubles=tuple(filter(keeps, self.troubles)),
            boat_faults={name: it for name, it in self.boat_faults.items() if keeps(name)},
            shore_faults={name: it for name, it in self.shore_faults.items() if keeps(name)},
            aims=self.aims and keeps("aims"),
        )


DISKS = Work()
STARTS = replace(
    DISKS,
    boat_faults=BOAT_FAULTS | AT_A_START,
    shore_faults=SHORE_FAULTS | {"start_with_hung": 4},
    troubles=(*DISKS.troubles, "blackouts"),
)
BY_HAND = Work(
    boats=30,
    seconds=150,
    mbps=10,
    lists_neighbours=False,
    has_health=False,
    is_fussy=True,
    is_rough=True,
    has_stranger=True,
    jobs=("churn",),
    duties=(),
    troubles=("shifting_partitions",),
    boat_faults=CRASHES,
    shore_faults={"kill": 2, "pause": 1},
    at_once=6,
    aims=True,
)
ROLLOUTS = replace(
    BY_HAND,
    has_health=True,
    is_fussy=False,
    jobs=("good_and_sick",),
    duties=("survey", "pause_often"),
    boat_faults=OLD_DISKS,
)
SHORES = Work(
    more_shores=("shore-west", "shore-east"),
    jobs=("rollout", "rollout", "sick_rollout", "by_hand"),
    duties=("pause_and_resume",),
    troubles=(),
    boat_faults={"kill": 1, "power_cut": 1},
    shore_faults=dict.fromkeys([*OUTAGES, *LOSSES], 1),
    at_once=1,
    seconds=330,
)
TRACKS = Work(
    more_tracks=("sorter",),
    jobs=("rollout", "sick_rollout", "by_hand", "by_hand", "by_hand"),
    duties=("pause_and_resume", "roll_back_every_track"),
    troubles=("partitions",),
    boat_faults={"kill": 3, "power_cut": 3, "ambush": 6, "pause": 1},
    shore_faults={"kill": 1, "power_cut": 1, "ambush": 1},
    is_rough=True,
)
API = replace(
    SHORES,
    has_api=True,
    duties=(*SHORES.duties, "hold_boats", "fetch_logs"),
    shore_faults=SHORES.shore_faults | {"fail_signer": 1},
)
# A boat tries one slot at a time, and each trial takes two answers from shore.
UPGRADES = replace(
    TRACKS,
    has_upgrades=True,
    jobs=("rollout", "sick_rollout", "by_hand_slowly", "sick_by_hand"),
    duties=("roll_back_models", "hold_boats", "fetch_logs"),
    boat_faults=TRACKS.boat_faults | {"strike_daemon": 3, "strike_a_trial": 5, "forge_slots": 2},
    seconds=300,
    patience_s=90,
    catch_up_s=480,
)
DAILY = replace(
    TRACKS,
    is_daily=True,
    duties=("roll_back_models", "hold_boats", "hold_aboard"),
    troubles=("partitions", "wrong_clocks"),
    seconds=210,
    at_once=2,
)
WORK = {
    "sharing": replace(
        DAILY,
        has_two_radios=True,
        mbps=2,
        sizes=(20_000, 300_000, 800_000),
        jobs=("by_hand_slowly",),
        duties=("roll_back_models", "order_the_air"),
        troubles=(*DAILY.troubles, "dead_radios"),
    ),
    "moments": replace(
        DAILY,
        has_moments=True,
        has_two_people=True,
        jobs=("rollout", "sick_rollout", "by_hand", "by_hand_slowly", "gated_rollout"),
        duties=(*DAILY.duties, "waive"),
        troubles=(*DAILY.troubles, "survey_lines"),
    ),
    "clocks": replace(
        DAILY,
        duties=(*DAILY.duties, "order_the_air"),
        troubles=(*DAILY.troubles, "wrong_clock_at_shore"),
    ),
    "images": replace(
        DAILY,
        jobs=("rollout", "rollout", "by_hand"),
        duties=(*DAILY.duties, "pause_and_resume", "order_the_air"),
        shore_faults={"put_an_image_back": 1, "power_cut": 1},
    ),
    "api": API,
    "upgrades": UPGRADES,
    "upgrades-by-api": replace(
        UPGRADES, has_api=True, more_shores=API.more_shores, shore_faults=API.shore_faults
    ),
    "shores": SHORES,
    "tracks": TRACKS,
    "shores-and-tracks": replace(
        TRACKS, more_shores=SHORES.more_shores, shore_faults=SHORES.shore_faults, seconds=SHORES.seconds
    ),
    "disks": DISKS,
    "starts": STARTS,
    "eager": replace(STARTS, is_eager=True),
    "far-behind": replace(DISKS, deltas=2),
    "by-hand": BY_HAND,
    "rollouts": ROLLOUTS,
    "weather": replace(
        ROLLOUTS,
        troubles=(*ROLLOUTS.troubles, "weather"),
        plan=(*ROLLOUTS.plan, "--hold-back", "20", "--metric", "latency_ms:lower:20"),
    ),
    "step-back": replace(ROLLOUTS, plan=(*ROLLOUTS.plan, "--step-back")),
    "keys": replace(BY_HAND, jobs=("change_keys_and_churn",), boat_faults=OLD_DISKS),
    # A boat may wait three minutes for a delta before it searches for a model, and may have to do so twice.
    "forgetting": replace(
        BY_HAND, pace=0.25, boat_faults=OLD_DISKS, catch_up_s=240 + 2 * 180, history=16, deltas=3
    ),
    # Under this cap a channel moves a megabyte in about 170 s.
    "capped": replace(BY_HAND, catch_up_s=900, mbps=4, share=0.3),
    "capped-light": replace(BY_HAND, catch_up_s=900, mbps=4, share=0.3, pace=2.5),
    # Two captured boats of thirty may double the time.
    "captured": replace(BY_HAND, boat_faults=OLD_DISKS, catch_up_s=2 * 240, captured=2),
    "captured-rollouts": replace(ROLLOUTS, catch_up_s=2 * 240, captured=2),
}
