//go:build !linux

package heap

import "errors"

func adviseHugePages([]byte) error { return errors.ErrUnsupported }
