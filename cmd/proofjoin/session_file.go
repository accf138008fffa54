package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/atomicfile"
	"github.com/proofjoin/proofjoin/internal/protocol/configfile"
)

const (
	lockPollInterval = 2 * time.Millisecond
	// canceledLockTimeout lets a command that a signal has canceled still save its session.
	canceledLockTimeout = time.Second
)

// sessionFile is the file of --session, which several commands may use at once.
type sessionFile struct {
	path string
	// timeout and ctx limit each wait for the lock, which a suspended command can hold.
	timeout time.Duration
	ctx     context.Context
}

func (f sessionFile) acquireLock(lock *os.File) error {
	for start := time.Now(); ; time.Sleep(lockPollInterval) {
		if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); !errors.Is(err, syscall.EWOULDBLOCK) {
			return err
		}
		if waited := time.Since(start); waited > f.timeout || waited > canceledLockTimeout && f.ctx.Err() != nil {
			return fmt.Errorf("another command holds %s after %v; resume or end that command", lock.Name(), waited.Round(time.Millisecond))
		}
	}
}

// update replaces the content of the file with the result of merge, which gets nil if there is no file.
func (f sessionFile) update(merge func(stored []byte) ([]byte, error)) (err error) {
	path := f.path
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
	if err := f.acquireLock(lock); err != nil {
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
	return errors.Join(atomicfile.Write(path, merged, 0o600), configfile.SyncDirectory(filepath.Dir(path)))
}
