package cli_test

import (
	"encoding/json"
	"path/filepath"
	"testing"

	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

// The first version accepted a schema in which one deletion exceeds the work limit.
func TestStagingClusterKeepsASchemaThatANewOneMayNotHave(t *testing.T) {
	t.Parallel()
	var definition schema.Definition
	requireSuccess(t, json.Unmarshal([]byte(socialschema.JSON), &definition))
	for _, collection := range definition.Collections {
		if collection.Name == "posts" {
			for index := range collection.Pins.Paths {
				collection.Pins.Paths[index].PinLimit = 256
			}
			for index, field := range collection.Fields {
				if field.Name == "text" {
					collection.Fields[index].MaxBytes = 65_536
				}
			}
		}
	}
	schemaJSON, err := json.Marshal(definition)
	requireSuccess(t, err)
	s := startShell(t, cluster.InitOptions{Replicas: 1, SchemaJSON: schemaJSON, IsSchemaInUse: true})
	s.requireFailure("lower pin_limit", "cluster init --dir new --replicas 1 --schema", s.writeFile("schema.json", string(schemaJSON)))
	s.run("backup backup --dir", s.cluster.Directory)
	s.run("cluster init --dir staging --replicas 1 --backup backup --backup-members", filepath.Join(s.cluster.Replicas[0].Directory, membership.RosterFileName))
}
