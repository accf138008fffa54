# Block time rests on the signers' clocks

## Problem

Followers compared the clock in the leader's messages with their own, and the stamp of a block only against the future. A leader that sent its true
clock and stamped blocks with 0 froze block time, and honest voters signed. An old timestamp makes a root look older, which is harmless, with one
exception: a client takes the timestamp of the block that holds its nonce as the time at which it sent that nonce. Such clients accepted a value that
had been overwritten 30 s earlier. Installed clients do the same, so the fix had to be in the voters.

The check against the future skipped entries that the leader declared committed. Timestamps never decrease, so one such block would have stopped
execution on every replica until its time.

## What a voter signs

| Option | Result |
|---|---|
| Sign no header that is over 2 s old | Not built. A cluster whose execution is 2 s behind would certify nothing, and the last header of an epoch must be signed at any age. |
| The same, only for headers with nonces | Not built. Every new client sends a nonce, so nearly every block of a busy cluster has one. |
| Judge a block with nonces by the time at which it entered the voter's log (**chosen**) | The nonce was sent before that time, whatever the leader says. Slow execution does not matter. |
| The same with a limit of 500 ms | Not built. A leader whose clock is 1 s slow stays in office, and no exchange would succeed under it. Both limits must be one. |

The voter keeps one number, the highest index that arrived late. Entries that it finds on its disk at a start count as late. With the rule switched off,
`TestLateBlocksWithNoncesGetNoCertificate` fails.

## Replacing the leader

**Wrong guess: drop a late append, as one from the future is dropped.** The leader then commits nothing and is replaced as stalled, which passed every
failover scenario. Random schedule 145 then stopped for good. An honest leader had 16 blocks that had waited 5 s for a voter's state sync. That voter
refused them, could not win with its shorter log, and kept the leader in office by answering its heartbeats.

So a late block enters the log, and only the message does not count as a contact with the leader. The voters campaign after 1 s. They drop appends
for a limited time from then on, so that the candidates' logs stay comparable.

## Blocks from the future

No such block enters a log now, by an append or by a fetch, committed or not. The cost falls on a replica whose own clock is slow: it used to fetch the
blocks and wait before executing them, and now waits before fetching. After more than the log's retention it needs a state sync.
