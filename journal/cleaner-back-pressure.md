# The cleaner's back pressure

## Problem

A pass of the [cleaner](node-cleaner.md) gave all other writers a fixed allowance, as little as a sixteenth of the limit of garbage. Above it, commits waited until the pass ended.
A checkpoint used up the allowance, although no wait of a commit slows a checkpoint. On a disk of 125 MB/s, that [stopped all heights](bugs/cleaner-held-commits-during-a-checkpoint.md) for 5 to 6 s.

## Design

The segment table counts the records that replaced stubs leave dead. In a pass, commits may make as much of that garbage as brings it to 1.5 times its limit,
plus half of what the pass frees, in proportion to the progress of the pass. So a commit waits for the disk time that the previous one has cost, and flow control sees that as execution time.

## Options

| Option | Result |
|---|---|
| No back pressure | At most 0.21 s without a height in that test, and no bound on the files. Rejected |
| Raise the allowance after each step | Not built. A step copies 16 MiB, which is 6,400 records of 2.5 KB, or over 2 s at 3,000 operations/s (calculated) |
| Let one commit pass after each step | Not built. The wait would not depend on the size of the block, so larger blocks would escape it |
| Count only copied bytes as progress | Not built. A sweep may pass most stubs before it finds a selected leaf, and commits would wait for that |
| **Count each copied record and each passed stub** | Chosen |

A pass that meets damage ends its back pressure, because it may then wait for bad sectors or peers.
