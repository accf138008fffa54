package replaceable

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const testPath = "/data/state"

var foreignNames = []string{"lost+found", "notes.txt"}

func newTestDirectory(fileSystem vfs.FS) Directory {
	return Directory{FS: fileSystem, Path: testPath, IsContent: func(name string) bool { return strings.HasSuffix(name, ".file") }}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// listVersionFiles returns two names that all versions share, and one of its own.
func listVersionFiles(version string) []string {
	return []string{"0.file", "1.file", version + ".file"}
}

func writeVersion(fileSystem vfs.FS, path, version string) error {
	if err := fileSystem.MkdirAll(path, 0o700); err != nil {
		return err
	}
	for _, name := range listVersionFiles(version) {
		file, err := fileSystem.Create(path+"/"+name, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		_, err = file.Write([]byte(version))
		if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return SyncDirectory(fileSystem, path)
}

// readVersion fails the test unless path holds exactly the files of one version.
func readVersion(t *testing.T, directory Directory, path string) (version string) {
	t.Helper()
	names, err := directory.FS.List(path)
	requireNoError(t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !directory.IsContent(name) })
	slices.Sort(names)
	for _, name := range names {
		file, err := directory.FS.Open(path + "/" + name)
		requireNoError(t, err)
		content, err := io.ReadAll(file)
		requireNoError(t, errors.Join(err, file.Close()))
		if version = string(content); !slices.Equal(names, listVersionFiles(version)) {
			t.Fatalf("%s has the files %v, of which %s is of version %q", path, names, name, version)
		}
	}
	return version
}

// recoverVersions returns the original and the replacement, separated by a space, and checks that nothing else remains.
func recoverVersions(t *testing.T, fileSystem vfs.FS) string {
	t.Helper()
	directory := newTestDirectory(fileSystem)
	versions, err := directory.Recover()
	requireNoError(t, err)
	result, expected := readVersion(t, directory, testPath), slices.Clone(foreignNames)
	if versions.HasOriginal {
		expected = append(expected, listVersionFiles(result)...)
	}
	if versions.HasReplacement {
		result, expected = result+" "+readVersion(t, directory, versions.CurrentPath), append(expected, "state.replacement")
	}
	names, err := fileSystem.List(testPath)
	requireNoError(t, err)
	if !slices.Equal(slices.Sorted(slices.Values(names)), slices.Sorted(slices.Values(expected))) {
		t.Fatalf("the directory has %v, expected %v", names, expected)
	}
	return result
}

func commitVersion(version string) func(Directory) error {
	return func(directory Directory) error {
		if err := writeVersion(directory.FS, directory.GetIncomingPath(), version); err != nil {
			return err
		}
		return directory.Commit(directory.GetIncomingPath())
	}
}

// listCrashOutcomes returns the files after a kill, and after power losses that keep parts of the unsynced data.
func listCrashOutcomes(t *testing.T, files *vfs.MemFS, random *rand.Rand) []vfs.FS {
	outcomes := []vfs.FS{vfs.NewMem()}
	_, err := vfs.Clone(files, outcomes[0], "/", "/")
	requireNoError(t, err)
	for _, percent := range []int{0, 30, 50, 70, 100} {
		crashed := files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})
		// CrashClone can keep both names of a renamed directory, which a file system with atomic renames cannot.
		if _, err := crashed.Stat(testPath + "/state.moving"); err == nil {
			requireNoError(t, crashed.RemoveAll(testPath+"/state.replacement"))
		}
		outcomes = append(outcomes, crashed)
	}
	return outcomes
}

func TestEachVersionIsCompleteOrAbsentAfterACrashAtAnyOperation(t *testing.T) {
	steps := []struct {
		run func(Directory) error
		// result is that of recoverVersions after the step. A crash may also leave the previous result, or intermediate.
		result, intermediate string
	}{
		{run: commitVersion("a"), result: "a"},
		{run: commitVersion("b"), result: "a b", intermediate: "a"},
		{run: Directory.DiscardReplacement, result: "a", intermediate: "a"},
		{run: commitVersion("c"), result: "a c", intermediate: "a"},
		{run: commitVersion("d"), result: "a d", intermediate: "a"},
		{run: Directory.DeleteOriginal, result: "d", intermediate: "d"},
		{run: commitVersion("e"), result: "d e", intermediate: "d"},
		{run: Directory.CommitEmpty, result: "d ", intermediate: "d"},
		{run: Directory.DeleteOriginal, result: ""},
	}
	files, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	requireNoError(t, errors.Join(files.MkdirAll(testPath+"/lost+found", 0o700), CreateEmptyFile(files, testPath+"/notes.txt"), SyncDirectory(files, "/data"), SyncDirectory(files, "/")))
	previous := ""
	for index, step := range steps {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			checkCrashes := func(allowed ...string) {
				for index, crashed := range listCrashOutcomes(t, files, random) {
					if actual := recoverVersions(t, crashed); !slices.Contains(allowed, actual) {
						t.Fatalf("crash outcome %d leaves %q, expected one of %q", index, actual, allowed)
					}
				}
			}
			requireNoError(t, step.run(newTestDirectory(errorfs.Wrap(files, errorfs.InjectorFunc(func(errorfs.Op) error {
				checkCrashes(previous, step.intermediate, step.result)
				return nil
			})))))
			checkCrashes(step.result)
		})
		previous = step.result
	}
}
