package configfile_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/configfile"
)

func TestReadRefusesAFileAboveTheLimit(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	if err := errors.Join(os.WriteFile(path, nil, 0o600), os.Truncate(path, configfile.MaxBytes)); err != nil {
		t.Fatal(err)
	}
	if data, err := configfile.Read(path); err != nil || len(data) != configfile.MaxBytes {
		t.Errorf("read %d bytes with error %v, expected %d", len(data), err, configfile.MaxBytes)
	}
	if err := os.Truncate(path, configfile.MaxBytes+1); err != nil {
		t.Fatal(err)
	}
	if _, err := configfile.Read(path); err == nil || !strings.Contains(err.Error(), path+" exceeds") {
		t.Errorf("error is %v, expected one that names the file and the limit", err)
	}
}

func TestVersionIsCheckedBeforeOtherFields(t *testing.T) {
	var content struct{ Count int }
	if err := configfile.DecodeVersioned([]byte(`{"count":"many","version":2}`), 1, &content); !errors.Is(err, configfile.ErrUnknownVersion) {
		t.Errorf("error is %v, expected ErrUnknownVersion", err)
	}
}
