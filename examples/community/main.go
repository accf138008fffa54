// Command community loads six screens of a social app from a running cluster, each with one
// verified request. README.md in this directory shows how to run it.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"os"

	pj "github.com/proofjoin/proofjoin"
)

func main() {
	clusterPath := flag.String("cluster", "cluster.json", "path of the cluster's cluster.json")
	keyPath := flag.String("key", "", "path of admin.key; if set, the sample data is written first")
	viewer := flag.String("viewer", "u1", "id of the user who views the screens")
	deletedUser := flag.String("delete-user", "", "id of a user to delete after the screens; needs -key")
	shouldMigrate := flag.Bool("migrate", false, "change the schema after the screens; needs -key")
	word := flag.String("search", "", "word to find with a search index that the change stream builds")
	isWatching := flag.Bool("watch", false, "keep printing the viewer's notifications as they change")
	shouldPrintCertificate := flag.Bool("certificate", false, "print only the certificate of the home screen, for proofjoin witness")
	flag.Parse()
	client, err := pj.Open(*clusterPath, pj.Options{})
	if err != nil {
		log.Fatal(err)
	}
	ctx, session := context.Background(), client.NewSession()
	var adminKey *pj.Key
	if *keyPath != "" {
		if adminKey, err = pj.LoadKey(*keyPath); err == nil {
			err = writeSampleData(ctx, session, adminKey)
		}
	}
	if err == nil && *shouldPrintCertificate {
		err = printCertificate(ctx, os.Stdout, session, *viewer)
	} else if err == nil {
		err = printScreens(ctx, os.Stdout, session, *viewer)
	}
	if err == nil && *shouldMigrate {
		err = migrate(ctx, os.Stdout, session, adminKey)
	}
	if err == nil && *deletedUser != "" {
		err = deleteUser(ctx, os.Stdout, session, adminKey, *deletedUser)
	}
	if err == nil && *word != "" {
		err = printSearch(ctx, os.Stdout, session, *word)
	}
	if err == nil && *isWatching {
		err = watchNotifications(ctx, os.Stdout, session, *viewer)
	}
	client.Close()
	if err != nil {
		log.Fatal(err)
	}
}

func printScreens(ctx context.Context, output io.Writer, querier pj.Querier, viewer string) error {
	for _, screen := range listScreens(viewer) {
		result, err := querier.Query(ctx, screen.query)
		if err != nil {
			return fmt.Errorf("load screen %q: %w", screen.name, err)
		}
		fmt.Fprintf(output, "== %s (height %d, %d proof bytes)\n", screen.name, result.Height, result.ProofBytes)
		if err := renderScreen(output, screen.name, result); err != nil {
			return fmt.Errorf("render screen %q: %w", screen.name, err)
		}
		result.Release()
	}
	return nil
}
