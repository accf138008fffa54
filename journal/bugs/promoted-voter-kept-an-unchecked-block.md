# A promoted voter could sign a block whose signatures it had not checked

**Found by** a review of the code. It was not seen on a cluster.

**Cause.** A non-voter [skips the signature checks](../certified-blocks.md) of a block, and requires the highest certificate of that time, which may be below the block. If it was a voter by the block's execution,
and a certificate at or above the block had arrived, the checks stayed skipped. But that certificate was not required, so the voter could sign the header before it had matched one.

**Fix.** A voter requires its highest certificate before it executes any block with skipped checks.

**Cost.** One more message to the certifier for each such block.

**Test.** `TestPromotedVoterRequiresTheCertificateOfAnUncheckedBlock`.
