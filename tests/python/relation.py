"""A key's relation, its layout and its summand, as in sections 2, 3 and 6 of docs/protocol.md."""

import operator

from encoding import P, require, words_below

OPERATORS = {3: operator.add, 4: operator.sub, 5: operator.mul}


def mix(values, challenge):
    return sum(value * pow(challenge, i, P) for i, value in enumerate(values)) % P


class Relation:
    """Reads one off the front of `data`, and leaves what follows in `rest`."""

    def __init__(self, data):
        self.rest = data
        self.fixed, self.wired, local = self.number(256), self.number(64), self.number(512)
        self.cells = self.wired + local
        self.nodes = []
        for _ in range(self.number(2**14)):
            self.nodes.append(self.node())
        self.gates = [self.named(self.reference) for _ in range(self.number(1024))]
        self.lookups = [self.named(self.entry) for _ in range(self.number(32))]
        self.tables = [self.entry()] if self.lookups else []
        self.check()

    def take(self, count):
        require(count <= len(self.rest), "step 1: the relation is cut off")
        taken, self.rest = self.rest[:count], self.rest[count:]
        return taken

    def number(self, most):
        number = int.from_bytes(self.take(2), "big")
        require(number <= most, "step 1: a number in the relation is out of range")
        return number

    def reference(self):
        return self.number(len(self.nodes) - 1)

    def node(self):
        kind = self.number(5)
        if kind == 0:
            return kind, *words_below(P, self.take(32))
        if kind in OPERATORS:
            return kind, self.reference(), self.reference()
        return kind, self.number((self.fixed if kind == 1 else self.cells) - 1)

    def named(self, read):
        name = self.take(self.number(64))
        require(name and all(32 <= byte < 127 for byte in name), "step 1: a name is not printable")
        return read()

    def entry(self):
        """The selector, and then the tuple."""
        return [self.reference(), *(self.reference() for _ in range(self.number(16)))]

    def evaluate(self, fixed, cells):
        values = []
        for kind, *operands in self.nodes:
            if kind in OPERATORS:
                values.append(OPERATORS[kind](*(values[at] for at in operands)) % P)
            else:
                values.append([operands, fixed, cells][kind][operands[0] if kind else 0])
        return values

    def degrees(self, of_fixed):
        degrees = []
        for kind, *operands in self.nodes:
            if kind in OPERATORS:
                degrees.append((sum if kind == 5 else max)(degrees[at] for at in operands))
            else:
                degrees.append([0, of_fixed, 1][kind])
        return degrees

    def check(self):
        entries, degrees, in_cells = self.lookups + self.tables, self.degrees(1), self.degrees(0)
        padding = self.evaluate([0] * self.fixed, [0] * self.cells)
        selectors = [entry[0] for entry in entries]
        self.degree = max([4, *(degrees[g] for g in self.gates), *(degrees[at] + 1 for e in entries for at in e)])
        valid = (
            self.wired >= 1
            and self.cells <= 512
            and self.degree <= 9
            and not any(padding[at] for at in self.gates + selectors)
            and not any(in_cells[at] for at in sum(self.tables, selectors))
            and all(2 <= len(entry) <= len(table) for entry in entries for table in self.tables)
        )
        require(valid, "step 1: the relation is not valid")


class Layout:
    def __init__(self, relation, witnesses):
        self.relation, self.witnesses = relation, witnesses
        cells, size = range(relation.wired), relation.degree - 1
        self.groups = [cells[first : first + size] for first in cells[::size]]
        self.key = relation.fixed + 2 * relation.wired
        self.wires = witnesses * relation.cells + len(relation.tables)
        self.helpers = len(self.groups) + len(relation.tables) + witnesses * len(relation.lookups)
        self.width = self.key + self.wires + self.helpers
        self.allowed = self.width <= 2**13 and witnesses * len(relation.nodes) <= 2**17
        self.constraints = len(relation.gates) + self.helpers

    def terms(self, evals, theta, alpha, beta, gamma, delta):
        """The summand's three, without their factors eq."""
        relation, row = self.relation, iter(evals)

        def take(count):
            return [next(row) for _ in range(count)]

        fixed, addr, mult = take(relation.fixed), take(relation.wired), take(relation.wired)
        cells = [take(relation.cells) for _ in range(self.witnesses)]
        counts, hs, ts = take(len(relation.tables)), take(len(self.groups)), take(len(relation.tables))
        gs = [take(len(relation.lookups)) for _ in range(self.witnesses)]
        values = [relation.evaluate(fixed, own) for own in cells]

        def product(group, without=None):
            total = 1
            for j in set(group) - {without}:
                total *= beta + mix([own[j] for own in cells], delta) + gamma * addr[j]
            return total

        def fraction(helper, entry, own, count=1):
            selector, *tuple_ = (own[at] for at in entry)
            return helper * (beta + mix(tuple_, gamma)) - selector * count

        gates = [mix([own[gate] for own in values], delta) for gate in relation.gates]
        constraints = []
        for h, group in zip(hs, self.groups):
            constraints.append(h * product(group) - sum(mult[j] * product(group, j) for j in group))
        for t, table, count in zip(ts, relation.tables, counts):
            constraints.append(fraction(t, table, values[0], count))
        for helpers, own in zip(gs, values):
            constraints += [fraction(g, lookup, own) for g, lookup in zip(helpers, relation.lookups)]
        balance = sum(hs) + alpha * (sum(map(sum, gs)) - sum(ts))
        others = pow(alpha, len(gates), P) * mix(constraints, alpha)
        return mix(gates, theta), others, pow(alpha, self.constraints, P) * balance
