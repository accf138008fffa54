package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/verify/query"
)

type queryFlags struct {
	watchFlags
	parameters                      []string
	limit                           int
	offset                          uint64
	cursor                          string
	isBypassed, isExplained, isJSON bool
	allowsHiddenFields              bool
}

func newQueryCommand() *cobra.Command {
	var f queryFlags
	command := &cobra.Command{
		Use:   "query --cluster FILE QUERY",
		Short: "Run a query and print its verified answer as JSON",
		Long:  "Run a query and print its verified answer as JSON. QUERY is a JSON object, a file that holds one, or - for standard input.",
		Example: `  proofjoin query --cluster c/cluster.json '{"collection": "profiles", "limit": 3}'
  proofjoin query --cluster c/cluster.json thread.json --param post=p1 --explain`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			query, err := f.loadQuery(command, arguments[0])
			if err != nil {
				return err
			}
			return f.printAnswers(command.Context(), query, func(result *proofjoin.Result) error {
				if err := f.checkHiddenFields(result); err != nil {
					return err
				}
				return printJSON(command, describeResult(result, f.isExplained), f.isJSON)
			})
		},
	}
	f.register(command)
	flags := command.Flags()
	flags.StringArrayVar(&f.parameters, "param", nil, "NAME=VALUE of a parameter; repeat a name for a list, or give NAME alone for no value")
	flags.IntVar(&f.limit, "limit", 0, "number of rows, in place of the query's")
	flags.Uint64Var(&f.offset, "offset", 0, "rows to skip in a countable index, in place of the query's")
	flags.StringVar(&f.cursor, "cursor", "", "continue at the cursor of an earlier page")
	flags.BoolVar(&f.isBypassed, "bypass-join-index", false, "prove each join from its own tree")
	flags.BoolVar(&f.allowsHiddenFields, "hide-fields", false, "let a join have the name of a field, which is then printed under $fields")
	flags.BoolVar(&f.isExplained, "explain", false, "add the plan and the bytes of each part of the proof")
	flags.BoolVar(&f.isJSON, "json", false, "print one line, without indentation")
	return command
}

// checkHiddenFields refuses a join that has the name of a field, unless --hide-fields is set. That flag is off by default
// because a script that copies fields by name would copy the join, and a put of its null removes the field. Set it for a
// script that only reads, or that keeps $fields. See journal/hidden-fields.md.
func (f *queryFlags) checkHiddenFields(result *proofjoin.Result) error {
	collection, field := query.FindHiddenField(result.Page())
	if field == nil || f.allowsHiddenFields {
		return nil
	}
	return fmt.Errorf("a join hides the field %q of %q, expected another name; rename the join, or pass --hide-fields to print that field under %s",
		field.Name, collection.Name, query.HiddenFieldsKey)
}

func (f *queryFlags) loadQuery(command *cobra.Command, source string) (query proofjoin.Query, err error) {
	template := []byte(source)
	if !isJSONObject(source) {
		if template, err = readInput(command, source); err != nil {
			return query, err
		}
	}
	if query, err = proofjoin.ParseQuery(template); err != nil {
		return query, err
	}
	if f.limit < 1 && command.Flags().Changed("limit") {
		return query, fmt.Errorf("--limit is %d, expected at least 1", f.limit)
	}
	lists := map[string][]string{}
	for _, parameter := range f.parameters {
		name, value, hasValue := strings.Cut(parameter, "=")
		if !hasValue {
			query = query.Bind(name, nil)
		} else if lists[name] = append(lists[name], value); len(lists[name]) == 1 {
			query = query.Bind(name, value)
		} else {
			query = query.Bind(name, lists[name])
		}
	}
	if f.isBypassed {
		query = query.BypassJoinIndex()
	}
	if command.Flags().Changed("offset") {
		query = query.WithOffset(f.offset)
	}
	return query.WithLimit(f.limit).WithCursor(f.cursor), nil
}

func isJSONObject(argument string) bool { return strings.HasPrefix(strings.TrimSpace(argument), "{") }

func describeResult(result *proofjoin.Result, isExplained bool) map[string]any {
	object := result.DecodeLazily()
	object["height"], object["root_time"], object["certificate"] = result.Height, result.RootTime, result.Certificate()
	object["response_bytes"], object["proof_bytes"] = result.ResponseBytes, result.ProofBytes
	for key, cursor := range map[string]string{"next_cursor": result.NextCursor(), "previous_cursor": result.PreviousCursor()} {
		if object[key] = cursor; cursor == "" {
			object[key] = nil
		}
	}
	if isExplained {
		object["explain"] = result.Explain()
	}
	return object
}
