package querytest

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

const activityIndexCount = 3

// CollidingStrings have the same fingerprint in an activity set.
var CollidingStrings = [2]string{"u584", "u894"}

// NewTimelineGenerator is NewGenerator for schemas with activity sets, and for queries that often merge their streams.
func NewTimelineGenerator(seed uint64) *Generator {
	g := &Generator{Rand: rand.New(rand.NewPCG(seed, 2)), hasActivitySets: true}
	g.generateSchema()
	return g
}

// addActivityIndexes makes the field "time" the block time, and appends indexes that can have activity sets.
func (g *Generator) addActivityIndexes(collection *schema.CollectionDefinition) {
	collection.Fields[slices.IndexFunc(collection.Fields, func(field schema.FieldDefinition) bool { return field.Name == "time" })].BlockTime = true
	for number := range activityIndexCount {
		columns := []string{"word", "to_a", "to_b", "number", "flag"}
		g.Shuffle(len(columns), func(i, j int) { columns[i], columns[j] = columns[j], columns[i] })
		index := schema.IndexDefinition{
			Name: fmt.Sprint("active", number), Fields: append(columns[:pick(g, 1, 1, 2)], "time"), Sparse: g.draw(0.3), Sum: pick(g, "", "", "amount"), ActivitySets: g.draw(0.9),
		}
		if collection.Indexes = append(collection.Indexes, index); collection.Pins != nil && g.draw(0.6) {
			collection.Pins.Indexes = append(collection.Pins.Indexes, index.Name)
		}
	}
}

// generateBucketedTime returns a time near a bound of one of a few buckets, whose keys differ in several bytes.
func (g *Generator) generateBucketedTime() time.Time {
	const bucketMicroseconds = 1 << 20
	return time.UnixMicro(pick[int64](g, -1, 0, 1, 2, 15, 16, 1<<12, 1<<30)*bucketMicroseconds + pick[int64](g, -1, 0, 0, 255, 1<<16)).UTC()
}

// generatePage returns any node or, with hasActivitySets, a merge by time on an index that can have them.
func (g *Generator) generatePage() *Node {
	if !g.hasActivitySets {
		return g.generateNode(nil, g.IntN(4))
	}
	for siblingParameters := g.parameters; ; {
		indexes := pick(g, g.Schema.Collections[2:]...).Indexes
		g.parameters, g.pageIndex = maps.Clone(siblingParameters), indexes[len(indexes)-1-g.IntN(activityIndexCount)]
		n, collection := g.generateNode(nil, g.IntN(3)), g.pageIndex.Collection
		g.pageIndex = nil
		listIndex := slices.IndexFunc(n.Where, func(condition query.Condition) bool { return condition.Op == query.In })
		if listIndex < 0 || n.Index == "" || len(n.Order) == 0 || n.Order[0] != "time" {
			continue
		}
		// Values that no document has lengthen a merge, so that the sets are the shorter proof.
		if condition := &n.Where[listIndex]; condition.Value != nil && must(collection.FindField(condition.Field)).Type == schema.String {
			for number := range pick(g, 0, 12, 24) {
				condition.Value = append(condition.Value.([]any), fmt.Sprint("z", number))
			}
		}
		return n
	}
}
