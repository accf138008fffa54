# Changing the execution rules of a running cluster

## Problem

The work charge and the checks of an import had to change. Both decide which writes apply, so a log of the first release
would replay to other roots than its voters had signed.

## Options

| Option | Why not |
|---|---|
| Switch at the first block after a replica starts the new binary | Replicas stop at different heights, and one with a log to replay would use the new rules too early. |
| An admin write that activates the rules | It allows a rolling upgrade, but leaves the old rules on until someone remembers, also in every new cluster. |
| The version only in each payload | A leader could keep proposing version 1, whose charge lets one write take gigabytes. |
| **The version in each payload, and the greatest so far in the state** | Chosen. |

The payload's first byte was always 1, so old logs needed no migration. The leaf in `$rules` exists only above version 1, so a
genesis root is what it was. Clients never read it.

The first release executes a payload of version 2 as an empty block, and would sign that root. So the peer protocol version
changed too, and the upgrade stops all replicas. A rolling one needed every peer message of the old release to keep working, and a
way to learn that the last replica is upgraded.

## Tests

`TestRulesVersion1GivesTheRootsOfItsRelease` holds 12 random histories with many deferred writes to roots that the release computed.
`TestLogOfRulesVersion1ReplaysToSignedHeaders` opens a directory that the release left at a kill.

I first expected a wrong replay to stop that replica. It does not: a single voter that executes other headers than it signed skips
those heights and goes on. The test therefore reads the voter's record of its signed chain. With the new rules forced on, the chain
restarts at height 12.
