package api

// The paths that fill an archive. Only the admin address serves them, for a signed POST.
const (
	// ArchiveOfferPath leases the state that BackupPath would send, and answers with its offer. It takes
	// AllowLossParameter, and the height of the previous snapshot as ArchiveHeightParameter.
	ArchiveOfferPath = "/archive/offer"
	// ArchiveChunkPath renews the lease of ArchiveHeightParameter, and answers the chunk request in the body, if there is one.
	ArchiveChunkPath = "/archive/chunk"
	// ArchiveBlocksPath answers with the blocks after the log position in the body, or with status 410 if the log lacks them.
	ArchiveBlocksPath = "/archive/blocks"
)

// ArchiveHeightParameter is a decimal height in the query.
const ArchiveHeightParameter = "height"

// HoldLogParameter is "true" in the query of ArchiveOfferPath if the lease must also retain the log after its state.
const HoldLogParameter = "hold_log"
