package operations

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/state/bulkload"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// volumeSet puts directories on volumes that have lost+found, and checks at the end that each is still in place.
type volumeSet struct {
	t *testing.T
	// isLinked selects symbolic links to the volumes, and isMounted a file system for each.
	isLinked, isMounted bool
}

func runWithVolumes(t *testing.T, test func(*testing.T, volumeSet)) {
	t.Parallel()
	for name, volumes := range map[string]volumeSet{"links": {isLinked: true}, "mounts": {isMounted: true}, "links to mounts": {isLinked: true, isMounted: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			volumes.t = t
			test(t, volumes)
		})
	}
}

func (v volumeSet) createVolumes(paths ...string) {
	t := v.t
	for _, path := range paths {
		volume := path
		if v.isLinked {
			volume = t.TempDir()
			requireNoError(t, os.Symlink(volume, path))
		}
		requireNoError(t, os.MkdirAll(volume, 0o700))
		if v.isMounted {
			if err := syscall.Mount("tmpfs", volume, "tmpfs", 0, "size=256m"); err != nil {
				t.Skipf("cannot mount a tmpfs: %v", err)
			}
			t.Cleanup(func() { requireNoError(t, syscall.Unmount(volume, syscall.MNT_DETACH)) })
		}
		recoveredPath := filepath.Join(path, "lost+found", "#12")
		requireNoError(t, errors.Join(os.Mkdir(filepath.Dir(recoveredPath), 0o700), os.WriteFile(recoveredPath, nil, 0o600)))
		t.Cleanup(func() {
			if _, err := os.Stat(recoveredPath); err != nil && !t.Skipped() {
				t.Errorf("the volume at %s was replaced or emptied: %v", path, err)
			}
		})
	}
}

func (v volumeSet) createReplicaVolumes(directory string) {
	paths := checkpoint.GetPaths(directory)
	v.createVolumes(directory, paths.Data, paths.State, paths.Log)
}

// listFiles returns the regular files under each of directories, without following further links.
func listFiles(t *testing.T, directories ...string) (paths []string) {
	for _, directory := range directories {
		// A running replica may delete an entry during the walk.
		requireNoError(t, filepath.WalkDir(directory+"/", func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Name() == "lost+found" {
				return fs.SkipDir
			} else if err == nil && entry.Type().IsRegular() {
				paths = append(paths, path)
			}
			return nil
		}))
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

func TestEveryDirectoryMayBeAVolume(t *testing.T) {
	runWithVolumes(t, func(t *testing.T, volumes volumeSet) {
		options := withFrequentCheckpoints()
		options.Directory = filepath.Join(t.TempDir(), "cluster")
		volumes.createVolumes(options.Directory)
		for index := range 2 {
			volumes.createReplicaVolumes(cluster.ReplicaDirectory(options.Directory, index))
		}
		failing := options
		failing.Replicas = 4
		failing.Genesis = func(*schema.Schema, ed25519.PrivateKey) ([]bulkload.Shard, error) { return nil, os.ErrInvalid }
		if err := cluster.Init(t.Context(), failing); !errors.Is(err, os.ErrInvalid) {
			t.Fatalf("the error of the creation is %v, expected %v", err, os.ErrInvalid)
		}
		f := startFixture(t, options)
		f.mustWriteProfiles(1000)
		backupPath, backedUp := f.takeBackup(), slices.Clone(f.acknowledged)

		// A descriptor shows the deletion of its file even if a new file takes the name.
		damaged, paths := f.Replicas[1], checkpoint.GetPaths(f.Replicas[1].Directory)
		requireNoError(t, damaged.Stop())
		corruptFiles(t, paths.State+"/checkpoint", 10)
		corruptFiles(t, paths.Log+"/*.raft", 10)
		var oldFiles []*os.File
		for _, path := range listFiles(t, paths.State, paths.Log) {
			if information, err := os.Stat(path); err == nil && information.Size() > 0 {
				file, err := os.Open(path)
				requireNoError(t, err)
				defer file.Close()
				oldFiles = append(oldFiles, file)
			}
		}
		clustertest.StartAll(t, f.Cluster)
		f.requireAcknowledged(1)
		for _, file := range oldFiles {
			clustertest.WaitUntil(t, "the damaged files are deleted", func() error {
				if information, err := file.Stat(); err != nil || information.Sys().(*syscall.Stat_t).Nlink > 0 {
					return errors.Join(fmt.Errorf("%s still has a name", file.Name()), err)
				}
				return nil
			})
		}
		f.Kill()
		mustRunCommand(t, "check", "--dir", f.Directory)

		f.removeData(2, 3)
		for index := range 2 {
			paths := checkpoint.GetPaths(f.Replicas[index].Directory)
			requireCommandError(t, "is not empty", "restore", "--dir", f.Directory, backupPath)
			for _, path := range listFiles(t, paths.Data, paths.State, paths.Log) {
				requireNoError(t, os.Remove(path))
			}
		}
		mustRunCommand(t, "restore", "--dir", f.Directory, backupPath)
		clustertest.StartAll(t, f.Cluster)
		f.acknowledged = backedUp
		f.requireAcknowledged(0, 1)

		added := cluster.ReplicaDirectory(f.Directory, 4)
		volumes.createReplicaVolumes(added)
		mustRunCommand(t, "member", "add", "--dir", added, "--memory", "256MiB", "--cluster", f.ManifestPath(), "--key", f.AdminKeyPath())
		f.Replicas = append(f.Replicas, cluster.NewProcess(added, cluster.StartOptions{Executable: clustertest.GetExecutable(t)}))
		defer f.Kill()
		clustertest.StartAll(t, f.Cluster)
		f.requireAcknowledged(4)
	})
}

func TestReleasedDirectoryMigratesOnVolumes(t *testing.T) {
	runWithVolumes(t, func(t *testing.T, volumes volumeSet) {
		released := openReleasedDirectory(t, releasedDirectories[0])
		paths := checkpoint.GetPaths(released.Replicas[0].Directory)
		for _, path := range []string{paths.State, paths.Log} {
			requireNoError(t, os.Rename(path, path+".moved"))
			volumes.createVolumes(path)
			requireNoError(t, errors.Join(os.CopyFS(path, os.DirFS(path+".moved")), os.RemoveAll(path+".moved")))
		}
		defer released.Kill()
		requireReleasedData(t, released, 2*releasedProfileCount)
	})
}

// Release 57db603 renamed a state or a log to set it aside. An operator may have created a renamed link again.
func TestCopiesThatAnEarlierReleaseRenamedAreUsedOrDeleted(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	f.mustWriteProfiles(10)
	f.Kill()
	paths := checkpoint.GetPaths(f.Replicas[0].Directory)
	requireNoError(t, errors.Join(os.Rename(paths.Log, paths.Log+".unreadable"), os.Mkdir(paths.Log, 0o700),
		os.Symlink(paths.State, paths.State+".corrupt"), os.Mkdir(paths.Log+".corrupt", 0o700), os.Mkdir(paths.State+".incoming", 0o700)))
	clustertest.StartAll(t, f.Cluster)
	f.requireAcknowledged(0)
	clustertest.WaitUntil(t, "the renamed copies are deleted", func() error {
		renamed, err := filepath.Glob(paths.Data + "/[sl][to]*.*")
		if len(renamed) > 0 {
			return fmt.Errorf("%v remain", renamed)
		}
		return err
	})
	f.Kill()
	mustRunCommand(t, "check", "--dir", f.Directory)
}

// The store deletes the files of format 1 when it opens, and these names resemble those.
func TestStartKeepsOtherFilesOnTheStatesVolume(t *testing.T) {
	t.Parallel()
	created := clustertest.Init(t, cluster.InitOptions{Replicas: 1})
	directory := checkpoint.GetPaths(created.Replicas[0].Directory).State
	paths := []string{filepath.Join(directory, "serve.log"), filepath.Join(directory, "staging", "admin.key")}
	for _, path := range paths {
		requireNoError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte("content"), 0o600)))
	}
	clustertest.StartAll(t, created)
	for _, path := range paths {
		if _, err := os.Stat(path); err != nil {
			t.Errorf("the error for %s is %v, expected the file to remain", path, err)
		}
	}
}
