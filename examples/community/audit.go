package main

import (
	"context"
	"fmt"
	"io"

	pj "github.com/proofjoin/proofjoin"
)

// printCertificate prints the certificate of the viewer's home screen. With it, a witness on another network can check
// that the viewer was shown the same history as everyone else. It reveals no query and no document.
func printCertificate(ctx context.Context, output io.Writer, querier pj.Querier, viewer string) error {
	result, err := querier.Query(ctx, listScreens(viewer)[0].query)
	if err != nil {
		return fmt.Errorf("load the home screen: %w", err)
	}
	defer result.Release()
	_, err = fmt.Fprintln(output, result.Certificate())
	return err
}
