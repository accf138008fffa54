package catalog

import (
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// CheckNewEmbeddedRecords fails if next embeds a record that would invalidate a query of an installed app. The SDKs of 39b53940
// and earlier plan for themselves: they read a record from its parent whenever they can, and then find no embedded count below it.
func (c *Catalog) CheckNewEmbeddedRecords(next *Catalog) error {
	for _, collection := range next.Declared.Collections {
		for _, record := range collection.Embedded {
			if record.IsCount || findSameEmbedded(c.Declared, record) != nil {
				continue
			}
			for _, source := range listEmbeddedSources(record) {
				for _, count := range source.Embedded {
					if count.IsCount && findSameEmbedded(c.Public, count) != nil && !hasCountIndex(next.Public, count) {
						return fmt.Errorf(`%w: embedding %q in %q makes installed apps count %s.%s by an index; first add a countable index of %q with "fields": [%q], `+
							`and drop it once every app has an SDK newer than 39b53940`,
							schema.ErrInvalidSchema, record.Source.Name, collection.Name, source.Name, count.Name, count.Source.Name, count.By.Name)
					}
				}
			}
		}
	}
	return nil
}

// listEmbeddedSources returns the collections that a chain of joins reads from embedded records if it starts with record.
// Every second join of the chain is a lookup, because an embedded record has no embedded values.
func listEmbeddedSources(record *schema.Embedded) []*schema.Collection {
	sources := []*schema.Collection{record.Source}
	for index := 0; index < len(sources); index++ {
		for _, lookup := range sources[index].Embedded {
			for _, nested := range lookup.Source.Embedded {
				if !lookup.IsCount && !nested.IsCount && !slices.Contains(sources, nested.Source) {
					sources = append(sources, nested.Source)
				}
			}
		}
	}
	return sources
}

// findSameEmbedded returns the embedded value of s that answers the same join as embedded, which is of another schema, or nil.
func findSameEmbedded(s *schema.Schema, embedded *schema.Embedded) *schema.Embedded {
	collection, err := s.FindCollection(embedded.Collection.Name)
	if err != nil {
		return nil
	}
	for _, other := range collection.Embedded {
		if other.IsCount == embedded.IsCount && other.Source.Name == embedded.Source.Name && other.By.Name == embedded.By.Name {
			return other
		}
	}
	return nil
}

// hasCountIndex reports whether a finished index of s answers the same join as count, which is of a schema with the same fields.
func hasCountIndex(s *schema.Schema, count *schema.Embedded) bool {
	source, err := s.FindCollection(count.Source.Name)
	return err == nil && slices.ContainsFunc(source.Indexes, func(index *schema.Index) bool {
		return query.IsCountIndex(source.Fields[count.By.Number], index)
	})
}
