package state_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// schemaGenerator draws schemas by random edits, of which it keeps those that compile.
type schemaGenerator struct {
	*rand.Rand
	collectionCount int
	// hasVersion4Features adds the field blockTimeField, period fields, indexes with activity sets, quotas, expiries, imports and increments. The recorded roots of earlier rules have none.
	hasVersion4Features bool
}

const blockTimeField, periodSeconds = "created_at", 2

func drawElement[T any](random *rand.Rand, elements []T) *T {
	if len(elements) == 0 {
		return new(T)
	}
	return &elements[random.IntN(len(elements))]
}

func (g *schemaGenerator) drawFlag() bool { return g.IntN(2) == 0 }

// drawName returns one of a few names, so that a dropped name is often used again.
func (g *schemaGenerator) drawName(prefix string) string { return fmt.Sprint(prefix, g.IntN(5)) }

func (g *schemaGenerator) drawField(definition *schema.Definition) schema.FieldDefinition {
	if g.hasVersion4Features && g.IntN(6) == 0 {
		return schema.FieldDefinition{Name: g.drawName("period"), Type: "timestamp", PeriodSeconds: periodSeconds}
	}
	switch g.IntN(5) {
	case 0:
		return schema.FieldDefinition{Name: g.drawName("number"), Type: "int", Min: new(int64(0)), Max: new(int64(40))}
	case 1:
		return schema.FieldDefinition{Name: g.drawName("words"), Type: "string_array", MaxBytes: 4, MaxItems: 2}
	case 2:
		return schema.FieldDefinition{Name: g.drawName("text"), Type: "string", MaxBytes: 40}
	default:
		return schema.FieldDefinition{Name: g.drawName("reference"), Type: "string", MaxBytes: 4, References: drawElement(g.Rand, definition.Collections).Name}
	}
}

func (g *schemaGenerator) addCollection(definition *schema.Definition, _ *schema.CollectionDefinition) {
	g.collectionCount++
	definition.Collections = append(definition.Collections, schema.CollectionDefinition{
		Name: fmt.Sprint("c", g.collectionCount), PrimaryKey: []string{"id"}, Countable: g.drawFlag(), Tombstones: g.IntN(6) == 0,
	})
	c := &definition.Collections[len(definition.Collections)-1]
	c.Fields = []schema.FieldDefinition{{Name: "id", Type: "string", MaxBytes: 4, References: drawElement(g.Rand, definition.Collections).Name}, {Name: "time", Type: "int"}}
	if g.hasVersion4Features {
		c.Fields = append(c.Fields, schema.FieldDefinition{Name: blockTimeField, Type: "timestamp", BlockTime: true})
	}
	for range 4 {
		field := g.drawField(definition)
		if field.Optional = g.IntN(3) == 0 || field.PeriodSeconds != 0; !slices.ContainsFunc(c.Fields, func(other schema.FieldDefinition) bool { return other.Name == field.Name }) {
			c.Fields = append(c.Fields, field)
		}
	}
}

func (g *schemaGenerator) addField(definition *schema.Definition, c *schema.CollectionDefinition) {
	field := g.drawField(definition)
	field.Optional = true
	c.Fields = slices.DeleteFunc(c.Fields, func(other schema.FieldDefinition) bool { return other.Name == field.Name && other.Dropped })
	definition.Drop = slices.DeleteFunc(definition.Drop, func(path string) bool { return path == c.Name+"."+field.Name })
	c.Fields = slices.Insert(c.Fields, g.IntN(len(c.Fields)), field)
}

func (g *schemaGenerator) relaxField(_ *schema.Definition, c *schema.CollectionDefinition) {
	switch field := drawElement(g.Rand, c.Fields); {
	case g.drawFlag():
		field.Optional = true
	case field.Max != nil:
		field.Max = new(*field.Max + 10)
	case field.MaxBytes > 0:
		field.MaxBytes++
	}
}

// setIndex adds an index or replaces one.
func (g *schemaGenerator) setIndex(_ *schema.Definition, c *schema.CollectionDefinition) {
	index := schema.IndexDefinition{Name: g.drawName("index"), Unique: g.IntN(5) == 0, Sparse: g.drawFlag(), Countable: g.drawFlag()}
	index.Fields = []string{drawElement(g.Rand, c.Fields).Name}
	// An index on a reference and the time can be the reverse index of a pin.
	switch g.IntN(4) {
	case 0:
		index.Fields = append(index.Fields, drawElement(g.Rand, c.Embedded).Name)
	case 1, 2:
		index.Fields = append(index.Fields, "time")
	}
	if g.hasVersion4Features && g.drawFlag() {
		index.Fields, index.Unique, index.ActivitySets = append(index.Fields[:1+g.IntN(len(index.Fields))], blockTimeField), false, g.IntN(4) > 0
	}
	if g.IntN(8) == 0 {
		index.Sum = drawElement(g.Rand, c.Fields).Name
	}
	c.Indexes = append(slices.DeleteFunc(c.Indexes, func(other schema.IndexDefinition) bool { return other.Name == index.Name }), index)
	if c.Pins != nil && g.drawFlag() && !slices.Contains(c.Pins.Indexes, index.Name) {
		c.Pins.Indexes = slices.Insert(c.Pins.Indexes, 0, index.Name)
	}
}

func (g *schemaGenerator) toggleIndexOption(_ *schema.Definition, c *schema.CollectionDefinition) {
	index := drawElement(g.Rand, c.Indexes)
	options := []*bool{&index.Unique, &index.Unique, &index.Sparse, &index.Countable}
	if g.hasVersion4Features {
		options = append(options, &index.ActivitySets, &index.ActivitySets, &index.ActivitySets)
	}
	option := *drawElement(g.Rand, options)
	*option = !*option
}

// setQuota also changes the owner field, to one of those that can hold "ann".
func (g *schemaGenerator) setQuota(_ *schema.Definition, c *schema.CollectionDefinition) {
	if c.Write.OwnerField == "" || g.IntN(3) == 0 {
		c.Write.OwnerField = drawElement(g.Rand, c.Fields).Name
	}
	if c.Write.Quota = (schema.QuotaDefinition{MaxStoredBytes: 40 * g.Int64N(4)}); g.drawFlag() {
		c.Write.Quota.MaxOperations, c.Write.Quota.PeriodSeconds, c.Write.Quota.FreePerBlock = 1, 1+g.IntN(5), g.IntN(2)
	}
}

// setExpiry adds an index with an expiry, or changes or removes the expiry.
func (g *schemaGenerator) setExpiry(_ *schema.Definition, c *schema.CollectionDefinition) {
	index := schema.IndexDefinition{Name: "expiry", Fields: []string{blockTimeField}, Countable: g.IntN(4) == 0}
	if g.IntN(3) > 0 {
		index.ExpireAfterSeconds = new(5 + g.Int64N(10))
	}
	c.Indexes = append(slices.DeleteFunc(c.Indexes, func(other schema.IndexDefinition) bool { return other.Name == index.Name }), index)
}

// setEmbedded adds an embedded value or replaces one.
func (g *schemaGenerator) setEmbedded(definition *schema.Definition, source *schema.CollectionDefinition) {
	field := drawElement(g.Rand, source.Fields)
	embedded := schema.EmbeddedDefinition{Name: g.drawName("embedded"), Count: source.Name, By: field.Name}
	if field.Name == "id" {
		embedded = schema.EmbeddedDefinition{Name: embedded.Name, Record: source.Name}
	}
	for number := range definition.Collections {
		if c := &definition.Collections[number]; c.Name == field.References {
			c.Embedded = slices.Insert(slices.DeleteFunc(c.Embedded, func(other schema.EmbeddedDefinition) bool { return other.Name == embedded.Name }), 0, embedded)
		}
	}
}

func (g *schemaGenerator) changePins(definition *schema.Definition, c *schema.CollectionDefinition) {
	switch {
	case c.Pins == nil:
		c.Pins = &schema.PinsDefinition{OrderBy: *drawElement(g.Rand, []string{"time", "time", "id"})}
		c.Pins.Indexes = []string{*drawElement(g.Rand, []string{schema.PrimaryIndexName, drawElement(g.Rand, c.Indexes).Name})}
		c.Pins.Paths = []schema.PinDefinition{{Path: drawElement(g.Rand, c.Fields).Name, PinLimit: 1 + g.IntN(3)}}
	case g.IntN(12) == 0:
		c.Pins = nil
	case g.IntN(8) == 0:
		drawElement(g.Rand, c.Pins.Paths).PinLimit = 1 + g.IntN(3)
	case g.IntN(7) == 0:
		c.Pins.Indexes = append(c.Pins.Indexes, drawElement(g.Rand, c.Indexes).Name)
	default:
		prefix := *drawElement(g.Rand, []string{"", drawElement(g.Rand, c.Pins.Paths).Path + "."})
		field := drawElement(g.Rand, drawElement(g.Rand, definition.Collections).Fields)
		c.Pins.Paths = append(c.Pins.Paths, schema.PinDefinition{Path: prefix + field.Name, PinLimit: 1 + g.IntN(3)})
	}
}

// dropIndexes drops the indexes that are named name, or that have it as a field.
func dropIndexes(definition *schema.Definition, c *schema.CollectionDefinition, name string) {
	c.Indexes = slices.DeleteFunc(c.Indexes, func(index schema.IndexDefinition) bool {
		if index.Name != name && index.Sum != name && !slices.Contains(index.Fields, name) {
			return false
		}
		if definition.Drop = append(definition.Drop, c.Name+"/"+index.Name); c.Pins != nil {
			c.Pins.Indexes = slices.DeleteFunc(c.Pins.Indexes, func(other string) bool { return other == index.Name })
		}
		return true
	})
}

func dropEmbedded(definition *schema.Definition, c *schema.CollectionDefinition, matches func(schema.EmbeddedDefinition) bool) {
	c.Embedded = slices.DeleteFunc(c.Embedded, func(embedded schema.EmbeddedDefinition) bool {
		if matches(embedded) {
			dropIndexes(definition, c, embedded.Name)
		}
		return matches(embedded)
	})
}

func (g *schemaGenerator) dropMember(definition *schema.Definition, c *schema.CollectionDefinition) {
	switch field, embedded := drawElement(g.Rand, c.Fields).Name, drawElement(g.Rand, c.Embedded).Name; {
	case g.IntN(3) == 0 && len(c.Indexes) > 0:
		dropIndexes(definition, c, drawElement(g.Rand, c.Indexes).Name)
	case g.drawFlag():
		dropEmbedded(definition, c, func(other schema.EmbeddedDefinition) bool { return other.Name == embedded })
	case field != "time" && !slices.ContainsFunc(c.Fields, func(other schema.FieldDefinition) bool { return other.Name == field && other.Dropped }):
		c.Fields = slices.DeleteFunc(c.Fields, func(other schema.FieldDefinition) bool { return other.Name == field })
		definition.Drop = append(definition.Drop, c.Name+"."+field)
		dropIndexes(definition, c, field)
	}
}

func (g *schemaGenerator) dropCollection(definition *schema.Definition, dropped *schema.CollectionDefinition) {
	name := dropped.Name
	definition.Collections = slices.DeleteFunc(definition.Collections, func(c schema.CollectionDefinition) bool { return c.Name == name })
	definition.Drop = append(definition.Drop, name)
	for number := range definition.Collections {
		c := &definition.Collections[number]
		dropEmbedded(definition, c, func(embedded schema.EmbeddedDefinition) bool { return embedded.Count+embedded.Record == name })
		for position := range c.Fields {
			if c.Fields[position].References == name {
				c.Fields[position].References, c.Pins = "", nil
			}
		}
	}
}

// editSchema returns s after editCount random edits.
func (g *schemaGenerator) editSchema(s *schema.Schema, editCount int) *schema.Schema {
	for editCount > 0 {
		definition := s.CopyDefinition()
		edits := []func(*schema.Definition, *schema.CollectionDefinition){
			g.addField, g.relaxField, g.setIndex, g.setIndex, g.setIndex, g.toggleIndexOption, g.toggleIndexOption, g.setEmbedded, g.setEmbedded, g.setEmbedded,
			g.changePins, g.changePins, g.changePins, g.changePins, g.dropMember, g.dropMember,
		}
		if g.hasVersion4Features {
			edits = append(edits, g.setQuota, g.setQuota, g.setExpiry)
		}
		if count := len(definition.Collections); count < 2 || count < 4 && g.IntN(12) == 0 {
			edits = append(edits[:0], g.addCollection)
		} else if count > 2 && g.IntN(30) == 0 {
			edits = append(edits[:0], g.dropCollection)
		}
		(*drawElement(g.Rand, edits))(&definition, drawElement(g.Rand, definition.Collections))
		if edited, err := schema.Compile(definition); err == nil && edited.Hash != s.Hash {
			s, editCount = edited, editCount-1
		}
	}
	return s
}

func (g *schemaGenerator) drawSchema() (*schema.Schema, error) {
	definition := schema.Definition{Version: schema.Version}
	g.addCollection(&definition, nil)
	s, err := schema.Compile(definition)
	if err != nil {
		return nil, err
	}
	definition = g.editSchema(s, 25).CopyDefinition()
	definition.Drop = nil
	return schema.Compile(definition)
}

// drawFields returns a document of c. A partial one has only some of the fields.
func (g *schemaGenerator) drawFields(c *schema.Collection, isPartial bool) fields {
	drawKey := func() string { return fmt.Sprint(min(g.IntN(40), g.IntN(40))) }
	content := fields{}
	for _, field := range c.VisibleFields {
		switch {
		case field.BodyIndex >= 0 && (field.Optional && g.IntN(4) == 0 || isPartial && g.drawFlag()):
		case field.Type == schema.Int:
			content[field.Name] = g.Int64N(min(field.Max, 1000) + 1)
		case field.Type == schema.Timestamp:
			content[field.Name] = time.UnixMilli(g.Int64N(6000) - 3000)
		case field.Type == schema.StringArray:
			content[field.Name] = []string{drawKey(), drawKey()}[:g.IntN(3)]
		case field.MaxBytes >= 40:
			content[field.Name] = fmt.Sprintf("%0*d", field.MaxBytes, g.IntN(300))
		default:
			content[field.Name] = drawKey()
		}
	}
	return content
}
