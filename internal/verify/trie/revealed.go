package trie

// openRevealed returns the view of tree, which has no terminals unless the proof is verified and opens it.
func (p *Proof) openRevealed(tree string) treeView {
	if node := p.findDirectoryTerminal(tree); p.verified && node != nil && !node.pruned {
		return p.newView(tree, node)
	}
	return treeView{proof: p}
}

// getRevealed returns the zero Entry unless node is a leaf that withholds none of parts.
func (v *treeView) getRevealed(node *terminal, parts PartMask) Entry {
	if node == nil || node.pruned || node.withheld&parts != 0 {
		return Entry{}
	}
	return Entry{v.getKey(node), v.proof.parts[node.partStart:node.partEnd:node.partEnd]}
}

// AppendRevealed appends, in key order, each leaf of tree that the proof has and of which it withholds none of parts.
// It says nothing about other keys.
func (p *Proof) AppendRevealed(destination []Entry, tree string, parts PartMask) []Entry {
	view := p.openRevealed(tree)
	for index := range view.terminals {
		if entry := view.getRevealed(&view.terminals[index], parts); entry.Key != nil {
			destination = append(destination, entry)
		}
	}
	return destination
}

// Reveals reports whether the proof has the leaf with this key, and withholds none of its parts. False proves nothing.
func (p *Proof) Reveals(tree string, key []byte, parts PartMask) bool {
	view := p.openRevealed(tree)
	return view.getRevealed(view.findKey(key), parts).Key != nil
}

// HasTree reports whether the proof opens the directory leaf of tree or shows its absence.
func (p *Proof) HasTree(tree string) bool {
	node := p.findDirectoryTerminal(tree)
	return node == nil || !node.pruned
}
