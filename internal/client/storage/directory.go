package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
)

// directory is a Backend with one file for each name.
type directory string

// OpenDirectory creates the directory at path unless it exists, and returns its Backend.
func OpenDirectory(path string) (Backend, error) {
	_, statErr := os.Stat(path)
	err := os.MkdirAll(path, 0o700)
	if err == nil && statErr != nil {
		err = syncDirectory(filepath.Dir(filepath.Clean(path)))
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrFailed, err)
	}
	return directory(path), nil
}

func (d directory) Load(name string) ([]byte, error) {
	data, err := os.ReadFile(filepath.Join(string(d), name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return data, err
}

// Save uses a fixed temporary name, because apps are killed often, and each random one would stay forever.
func (d directory) Save(name string, data []byte) error {
	path := filepath.Join(string(d), name)
	file, err := os.OpenFile(path+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return syncDirectory(string(d))
}

func (d directory) Delete(name string) error {
	if err := os.Remove(filepath.Join(string(d), name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func syncDirectory(path string) error {
	if runtime.GOOS == "windows" { // It cannot sync a directory.
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
