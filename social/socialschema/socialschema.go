// Package socialschema holds the bundled schema of a social app: profiles, posts, likes and
// moderation records, and the query templates of its feeds. It has no dependencies, so both servers and clients can import it.
package socialschema

import _ "embed" // for go:embed

// JSON is the text of the schema.
//
//go:embed schema.json
var JSON string
