package manifest_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/certificate/certificatetest"
)

func newManifest(t testing.TB) *manifest.Manifest {
	return manifest.New(certificate.ClusterID{1}, certificatetest.NewVoters(t, 3, 2).Set, []string{"http://a:1", "http://b:2"})
}

func TestManifestSurvivesAnEditor(t *testing.T) {
	expected := newManifest(t)
	edited := "\ufeff" + strings.ReplaceAll(strings.Replace(string(expected.Marshal()), "{", `{"comment": "ours",`, 1), "\n", "\r\n")
	if actual, err := manifest.Parse([]byte(edited)); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("parsed %+v with error %v, expected %+v", actual, err, expected)
	}
}

func TestBadManifestIsRefused(t *testing.T) {
	text := string(newManifest(t).Marshal())
	for expected, changed := range map[string]string{
		"version is 2": strings.Replace(text, `"version": 1`, `"version": 2`, 1),
		"quorum":       strings.Replace(text, `"quorum": 2`, `"quorum": 1`, 1),
		"JSON":         text[:100],
		"cluster_id":   string(manifest.GenerateKey("ada").Marshal()),
	} {
		parsed, err := manifest.Parse([]byte(changed))
		if err == nil {
			_, err = parsed.NewSignerSet()
		}
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one about %s", err, expected)
		}
	}
}

func TestKeyFileIsPrivateAndNeverOverwritten(t *testing.T) {
	path, expected := filepath.Join(t.TempDir(), "ada.key"), manifest.GenerateKey("ada")
	if err := expected.Save(path); err != nil {
		t.Fatal(err)
	}
	if err := manifest.GenerateKey("ada").Save(path); !errors.Is(err, fs.ErrExist) {
		t.Errorf("second save: error is %v, expected that the file exists", err)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("file is %v with error %v, expected mode 0600", info, err)
	}
	if actual, err := manifest.LoadKey(path); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("the loaded key differs, with error %v", err)
	}
	mismatched := bytes.Replace(expected.Marshal(), []byte(expected.PublicKey().String()), []byte(manifest.GenerateKey("").PublicKey().String()), 1)
	if _, err := manifest.ParseKey(mismatched); err == nil {
		t.Error("a key file with another public key was accepted")
	}
}

func FuzzParse(f *testing.F) {
	f.Add(newManifest(f).Marshal())
	f.Add(manifest.GenerateKey("ada").Marshal())
	f.Fuzz(func(t *testing.T, data []byte) {
		if parsed, err := manifest.Parse(data); err == nil {
			if again, err := manifest.Parse(parsed.Marshal()); err != nil || !reflect.DeepEqual(again, parsed) {
				t.Errorf("manifest %+v does not round-trip: %v", parsed, err)
			}
		}
		if parsed, err := manifest.ParseKey(data); err == nil {
			if again, err := manifest.ParseKey(parsed.Marshal()); err != nil || !reflect.DeepEqual(again, parsed) {
				t.Errorf("key of %q does not round-trip: %v", parsed.Account, err)
			}
		}
	})
}

// What a reader finds at any instant is what a kill at that instant leaves.
func TestKeyFileIsWholeOnceItHasItsName(t *testing.T) {
	directory, key := t.TempDir(), manifest.GenerateKey("ann")
	for index := range 50 {
		path, saved := filepath.Join(directory, fmt.Sprint(index)), make(chan error, 1)
		go func() { saved <- key.Save(path) }()
		_, err := manifest.LoadKey(path)
		for errors.Is(err, os.ErrNotExist) && len(saved) == 0 {
			_, err = manifest.LoadKey(path)
		}
		if saveError := <-saved; saveError != nil || err != nil && !errors.Is(err, os.ErrNotExist) {
			t.Fatalf("the save has error %v, and a concurrent load %v, expected none", saveError, err)
		}
	}
	if entries, err := os.ReadDir(directory); err != nil || len(entries) != 50 {
		t.Errorf("the directory has %d entries (%v), expected only the 50 keys", len(entries), err)
	}
}
