//go:build !linux

package segment

import "github.com/cockroachdb/pebble/v2/vfs"

// Only Linux has direct I/O here, and only direct reads wait for appends.

func bypassCache(vfs.File) error        { return nil }
func preallocate(vfs.File, int64) error { return nil }

func adviseHugePages([]byte) {}
