package schema

// A document to which many others refer may have a copy of its primary entry in a much smaller tree, where its
// path is shorter. Any subset of the documents may have one, so an absent copy proves nothing.

// GetFrequentTree returns the name of the Plain tree of those copies. A key is one byte, the tier, and then the primary key.
func (c *Collection) GetFrequentTree() string { return c.Primary().Tree + "/$frequent" }

// GetTiersTree returns the name of the Plain tree that maps the primary key of each copy to one part, its tier.
func (c *Collection) GetTiersTree() string { return "$tiers/" + c.Primary().Tree }
