package nodetrie

// GetAllocatedBlocks returns the blocks that the commit has made, those in Retired included. A caller that joins several
// commits into one version can free such a block as soon as it is retired, because no reader has seen it.
func (r *Result) GetAllocatedBlocks() []Block { return r.allocated }
