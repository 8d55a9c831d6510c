"""How the checker judges second receipts and late orders, on records that are made by hand:  scripts/check-promises test"""

import collections
import json
import unittest
from types import SimpleNamespace

from answers import NEVER, View
from history import History

FIRST, SECOND = "0f" * 16, "f0" * 16


def broken(*receipts, is_convicted=False):
    """The promises that a feed breaks. A receipt is its run, and one worker's chunks with their credits."""
    record = SimpleNamespace(
        blob=lambda text: text,
        digest=lambda _: "digest",
        has_lost_data=lambda *_: True,
        cases=collections.defaultdict(set),
        cells=[0],
        cuts=[{"kind": "rollback"}],  # Only the last history is given to the programs.
        judged={"evidence": {"run": FIRST}},
        run={"signer": "signer"},
        run_began={},
        workers={},
        writes={},
    )
    history, call, job = History(record, []), {"n": 1, "t0": 1, "t1": 2}, {"tenant": "north", "batch": 0}
    history.seen["north", 0].append(SimpleNamespace(n=2, tries=1, state="published", job={"statement": "statement"}))
    if is_convicted:
        history.entries["verdicts"][0, 0].append((call, job | {"evidence": "evidence", "worker": "worker"}))
    for number, (run, credits) in enumerate(receipts):
        lines = [{"chunk": chunk, "barrier": 0, "credit": credit} for chunk, credit in credits]
        receipt = job | {"number": number, "previous": "digest", "history": "history", "run": run, "proved": True}
        receipt["workers"] = [{"worker": "worker", "lines": lines}]
        signed = {"receipt": receipt, "digest": "digest", "signer": "signer"}
        history.entries["receipts"][0, number].append((call, {"blob": json.dumps({"receipt": signed})}))
    history.feeds(0)
    return [each.promise for each in history.broken]


class SecondReceipt(unittest.TestCase):
    first = (FIRST, [(0, "used"), (1, "unchecked")])
    second = (SECOND, [(1, "redone")])

    def test_it_may_pay_an_unchecked_line_and_is_no_second_proof(self):
        self.assertEqual(broken(self.first, self.second), [])

    def test_any_other_run_is_a_second_proof(self):
        self.assertEqual(broken(self.first, ("0e" * 16, [(1, "redone")])), ["P6"])

    def test_it_pays_no_line_that_is_paid_or_new_and_none_twice(self):
        for chunks in ([0], [2], [1, 1]):
            self.assertEqual(broken(self.first, (SECOND, [(chunk, "redone") for chunk in chunks])), ["P50"], chunks)

    def test_there_is_no_third(self):
        self.assertEqual(broken(self.first, self.second, self.second), ["P50"])

    def test_it_pays_no_convict_of_its_first(self):
        self.assertEqual(broken((FIRST, [(1, "unchecked")]), self.second, is_convicted=True), ["P52", "P52"])


def broken_by_order(step="wires", pause=(9, 12), paused="worker0", absent=((5, 11),)):
    """A ban is known at 10 s, and at 13 s the convict reads an order for span 5. `absent` has spans, with times."""
    event = {"event": "seen", "worker": "convict", "tenant": "north.spans", "batch": 5, "step": step, "at_ms": 13_000}
    record = SimpleNamespace(
        cases=collections.defaultdict(set),
        has_new_job=lambda *_: True,
        logs={"convict": [event]},
        of={"fault": [{"what": "pause", "nodes": [paused], "t0": pause[0], "t1": pause[1]}]},
        workers={"convict": {"node": "worker0"}},
    )
    view = View(record, [])
    view.until = NEVER
    for span, at in absent:
        view.missing({"who": "north.spans", "n": 2, "t0": at, "t1": at}, span)
    view.no_more_work("P40", "convict", {"n": 1, "t1": 10}, 0)
    return [each.promise for each in view.broken]


class OrderForASpanThatWasNotShown(unittest.TestCase):
    def test_its_wires_may_have_waited_for_a_paused_convict(self):
        self.assertEqual(broken_by_order(), [])

    def test_no_later_step_may(self):
        self.assertEqual(broken_by_order(step="open"), ["P40"])

    def test_nor_may_they_if_the_span_before_was_absent_too(self):
        self.assertEqual(broken_by_order(absent=((4, 11), (5, 11))), ["P40"])

    def test_only_its_own_pause_across_the_ban_counts(self):
        for other in ({"paused": "worker1"}, {"pause": (10.5, 12)}, {"pause": (8, 9)}):
            self.assertEqual(broken_by_order(**other), ["P40"], other)

    def test_an_absence_after_the_pause_counts(self):
        self.assertEqual(broken_by_order(absent=((5, 11), (5, 12.5))), ["P40"])


if __name__ == "__main__":
    unittest.main()
