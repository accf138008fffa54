"""Compares policies for an import that starts over, on a model of a unique index, deleted owners and tombstones.

A line is (key, unique value, owner), or (None, None, owner) for the deletion of an account. See journal/import-position.md.
"""
import collections
import random

FILE_COUNT = 2000
LINE_COUNT = 60
BATCH_LINE_COUNT = 10


class Cluster:
    def __init__(self):
        self.documents, self.deleted_owners, self.tombstones = {}, set(), set()

    def apply_line(self, line):
        """Returns False if line is rejected."""
        key, value, owner = line
        if key is None:
            self.deleted_owners.add(owner)
            self.tombstones |= {stored for stored, fields in self.documents.items() if fields[1] == owner}
            self.documents = {stored: fields for stored, fields in self.documents.items() if fields[1] != owner}
            return True
        is_duplicate = any(stored != key and fields[0] == value for stored, fields in self.documents.items())
        if is_duplicate or owner in self.deleted_owners or key in self.tombstones:
            return False
        self.documents[key] = (value, owner)
        return True


def draw_file(generator):
    """Returns lines that an empty cluster accepts, and the resulting documents."""
    cluster, lines = Cluster(), []
    while len(lines) < LINE_COUNT:
        line = (generator.randrange(20), generator.randrange(30), generator.randrange(20))
        if generator.random() < 0.01:
            line = (None, None, line[2])
        if cluster.apply_line(line):
            lines.append(line)
    return lines, cluster.documents


def is_replaced(lines, index, end):
    """Reports whether a line before end has the key of lines[index]."""
    return lines[index][0] is not None and any(line[0] == lines[index][0] for line in lines[index + 1:end])


def is_deleted_later(lines, index):
    """Reports whether a later line deletes the owner of the document of lines[index]."""
    return lines[index][0] is not None and (None, None, lines[index][2]) in lines[index + 1:]


def run_import(cluster, lines, policy):
    """Returns False if the import stops at a line."""
    has_conflict = False
    for index, line in enumerate(lines):
        is_obsolete = is_replaced(lines, index, len(lines)) or is_deleted_later(lines, index)
        omits_lines = policy == "omit obsolete lines" or policy == "omit after a conflict" and has_conflict
        if omits_lines and is_obsolete or cluster.apply_line(line):
            continue
        has_conflict = True
        batch_end = (index // BATCH_LINE_COUNT + 1) * BATCH_LINE_COUNT
        may_skip = {"skip within a batch": is_replaced(lines, index, batch_end), "skip obsolete lines": is_obsolete,
                    "omit after a conflict": is_obsolete, "skip any line": True}
        if not may_skip.get(policy):
            return False
    return True


for policy in ["stop", "skip within a batch", "skip obsolete lines", "omit obsolete lines", "omit after a conflict", "skip any line"]:
    for written_count in [LINE_COUNT, LINE_COUNT // 2]:
        generator, outcomes = random.Random(1), collections.Counter()
        for _ in range(FILE_COUNT):
            lines, expected = draw_file(generator)
            cluster = Cluster()
            run_import(cluster, lines[:written_count], "stop")
            is_finished = run_import(cluster, lines, policy)
            if cluster.tombstones & expected.keys():
                outcomes["lost a document"] += 1
            elif not is_finished:
                outcomes["stopped"] += 1
            else:
                outcomes["right" if cluster.documents == expected else "wrong"] += 1
        print(f"{policy}, after {written_count} lines: {dict(outcomes)}")
