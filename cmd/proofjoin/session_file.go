package main

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"

	"github.com/google/renameio/v2"

	"github.com/proofjoin/proofjoin/internal/protocol/configfile"
)

// sessionFile is the path of --session, which several commands may use at once.
type sessionFile string

// update replaces the content of the file with the result of merge, which gets nil if there is no file.
func (f sessionFile) update(merge func(stored []byte) ([]byte, error)) (err error) {
	path := string(f)
	defer func() {
		if err != nil {
			err = fmt.Errorf("--session %s: %w", path, err)
		}
	}()
	// Each update replaces the file, so the lock needs another one.
	lock, err := os.OpenFile(path+".lock", os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return err
	}
	stored, err := configfile.Read(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	merged, err := merge(stored)
	if err != nil || bytes.Equal(merged, stored) {
		return err
	}
	return renameio.WriteFile(path, merged, 0o600)
}
