package archive

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/proofjoin/proofjoin/internal/replication/statesync"
)

const (
	blockPrefix     = "blocks/"
	certifiedSuffix = "-certified"
)

// blockObject names a stored statesync.BlockRange. Committed blocks never differ, so the objects of concurrent writers may overlap.
type blockObject struct {
	firstHeight, lastHeight uint64
	isCertified             bool
}

func newBlockObject(blocks *statesync.BlockRange) blockObject {
	return blockObject{blocks.Blocks[0].Height, blocks.End.Position.Height, blocks.End.Certificate != nil}
}

func (o blockObject) getName() string {
	name := blockPrefix + formatNumber(o.firstHeight) + "-" + formatNumber(o.lastHeight)
	if o.isCertified {
		name += certifiedSuffix
	}
	return name
}

// parseBlockName also accepts the name of a temporary file, for which getName of the result differs.
func parseBlockName(name string) (o blockObject, isValid bool) {
	o.firstHeight, name, _ = parseNumber(name, blockPrefix)
	o.lastHeight, name, isValid = parseNumber(name, "-")
	o.isCertified = strings.HasPrefix(name, certifiedSuffix)
	return o, isValid
}

// listBlockObjects returns them in ascending order of their first height.
func (a *Archive) listBlockObjects(ctx context.Context) (objects []blockObject, err error) {
	sizes, err := a.objects.List(ctx, blockPrefix)
	for name := range sizes {
		if object, isValid := parseBlockName(name); isValid && object.getName() == name {
			objects = append(objects, object)
		}
	}
	slices.SortFunc(objects, func(a, b blockObject) int {
		return cmp.Or(cmp.Compare(a.firstHeight, b.firstHeight), cmp.Compare(a.lastHeight, b.lastHeight), strings.Compare(a.getName(), b.getName()))
	})
	return objects, err
}

// readBlocks returns the content of object, and verifies its certificate if it has one.
func (a *Archive) readBlocks(ctx context.Context, object blockObject) (*statesync.BlockRange, error) {
	content, err := a.readObject(ctx, object.getName())
	if err != nil {
		return nil, err
	}
	blocks, err := a.decodeBlocks(content)
	if err == nil && newBlockObject(blocks) != object {
		err = errors.New("it has the content of " + newBlockObject(blocks).getName())
	}
	return blocks, wrapDamage(object.getName(), err)
}

func (a *Archive) decodeBlocks(content []byte) (*statesync.BlockRange, error) {
	blocks, err := statesync.DecodeBlockRange(content)
	if err == nil && blocks.End.Certificate != nil {
		err = blocks.End.Verify(a.genesis)
	}
	return blocks, err
}
