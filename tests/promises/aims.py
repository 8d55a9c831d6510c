"""The promises that a run is meant to test. They follow from its options alone, never from what happened in it."""


def promises(*numbers: int) -> set[str]:
    return {f"P{number}" for number in numbers}


ALWAYS = promises(*range(1, 23), *range(24, 29), *range(30, 45), *range(46, 58), 60, 71, 73, 90, 91, 98, 99)
ALWAYS |= promises(*range(101, 107), 111, 112)
OF_DISASTERS = {
    "backup": promises(61, 66),
    "etcd-lost": promises(62, 63, 65, 66),
    "bucket-rollback": promises(63),
    "both-back": promises(64),
}
OF_FAULTS = OF_DISASTERS | {"drought": promises(29), "drill": promises(61), "rewinds": promises(*range(150, 154), 155)}
OF_FAULTS_IN_A_GROUP = {"quorum": promises(23), "disk": promises(59), "one-member": promises(58, 59)}
# An act is a scene, and its kind if it has several.
OF_ACTS = {
    ("hostile", "revoked_token"): promises(72, 74),
    ("hostile", "first_to_register"): promises(72, 75),
    **{("bad-blobs", kind): promises(76) for kind in ("pack", "shard", "cut_key")},
    ("bad-blobs", "slice_of_a_lie"): promises(117),
    **{("passing-errors", kind): promises(118) for kind in ("pack", "shard", "cut_key", "copies")},
    ("cut-first",): promises(119),
    ("starved-leader",): promises(142),
    ("slow-store",): promises(77),
    ("large-lie",): promises(44),
    ("sitter",): promises(69),
    ("slow-worker",): promises(87),
    ("cheater",): promises(88),
    ("overload",): promises(89, 107),
}
BY_THE_RECORD = promises(44, 72, 75, 87, 88, 89, 107)  # Their scenes state no expectation.


def acts_of(scenes: list[str], only: list[str]) -> dict[tuple, set[str]]:
    return {act: its for act, its in OF_ACTS.items() if act[0] in scenes and (not only or set(act[1:]) <= set(only))}


def aims_of(run: dict) -> set[str]:
    of_faults = OF_FAULTS | ({} if run["embedded"] else OF_FAULTS_IN_A_GROUP)
    always = ALWAYS - promises(54) if OF_DISASTERS.keys() & run["faults"] else ALWAYS  # A restore gives claims: P93.
    return always.union(
        promises(96, 97) if run["cells"] > 1 else (),
        *(of_faults.get(name, ()) for name in run["faults"] + run.get("plain", [])),
        *acts_of(run.get("scenes", []), run.get("only", [])).values(),
    )
