"""How the checker judges second receipts, on feeds that are made by hand:  scripts/check-promises test"""

import collections
import json
import unittest
from types import SimpleNamespace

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


if __name__ == "__main__":
    unittest.main()
