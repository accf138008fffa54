package simulation

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/replication/certifier"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/replication/consensus/raftlog"
)

// disk holds only synced data. A write reaches it when the write finishes.
type disk struct {
	files      *vfs.MemFS
	checkpoint applicationState
	record     certifier.Record
}

func (c *cluster) copyDisk(original disk) disk {
	duplicate := original
	duplicate.files = vfs.NewMem()
	_, err := vfs.Clone(original.files, duplicate.files, logDirectory, logDirectory)
	c.check(err)
	return duplicate
}

// listLogFiles returns the paths of the log's segments, oldest first, and then that of its end file.
func (c *cluster) listLogFiles(m *machine) []string {
	directory := consensus.GetLogDirectory(m.disk.files, logDirectory)
	versions, err := directory.ListVersions()
	c.check(err)
	names, err := m.disk.files.List(versions.CurrentPath)
	if !errors.Is(err, fs.ErrNotExist) {
		c.check(err)
	}
	var paths []string
	for _, name := range names {
		paths = append(paths, versions.CurrentPath+"/"+name)
	}
	slices.Sort(paths)
	return paths
}

func (c *cluster) readFile(m *machine, path string) []byte {
	file, err := m.disk.files.Open(path)
	c.check(err)
	content, err := io.ReadAll(file)
	c.check(errors.Join(err, file.Close()))
	return content
}

func (c *cluster) editFile(m *machine, path string, edit func(content []byte) []byte) {
	content := c.readFile(m, path)
	file, err := m.disk.files.Create(path, vfs.WriteCategoryUnspecified)
	c.check(err)
	_, err = file.Write(edit(content))
	c.check(errors.Join(err, file.Close()))
}

func (p *process) drawDiskDelay() time.Duration {
	return p.cluster.drawDuration(p.machine.diskLatency/2, p.machine.diskLatency)
}

func (p *process) startWrite(batch *raftlog.Batch) {
	c := p.cluster
	p.activeWrite = batch
	if c.bug == bugAcknowledgeWithoutWrite && p.machine.index > 0 {
		// The checker is not told, as if the write stayed in a volatile cache.
		p.schedule(0, func() {
			c.check(p.log.Write(*batch))
			p.activeWrite = nil
			p.core.FinishWrite(p.readClocks())
		})
		return
	}
	p.schedule(p.drawDiskDelay(), func() {
		if p.machine.isDiskFull {
			// Node.Run returns the error, and the replica opens its log again.
			c.crashProcess(p.machine)
			c.schedule(500*time.Millisecond, func() { c.restartUnlessDown(p.machine) })
			return
		}
		p.commitWrite()
		p.core.FinishWrite(p.readClocks())
	})
}

func (p *process) commitWrite() {
	p.cluster.check(p.log.Write(*p.activeWrite))
	p.cluster.history.recordWrite(p.machine.index, p.activeWrite.Entries)
	p.activeWrite = nil
}

// crashProcess loses, tears or completes the write that is in progress.
func (c *cluster) crashProcess(m *machine) {
	p := m.process
	if p == nil {
		return
	}
	m.process = nil
	switch outcome := c.random.IntN(3); {
	case p.activeWrite == nil || outcome == 0:
	case outcome == 1 && !m.isDiskFull:
		p.commitWrite()
	default:
		// The end file is written only after the record is durable.
		logEndPath := slices.Max(c.listLogFiles(m))
		previousEnd := c.readFile(m, logEndPath)
		c.check(p.log.Write(*p.activeWrite))
		paths := c.listLogFiles(m)
		c.editFile(m, paths[len(paths)-2], func(content []byte) []byte { return content[:len(content)-1-c.random.IntN(15)] })
		c.editFile(m, logEndPath, func([]byte) []byte { return previousEnd })
	}
	c.check(p.log.Close())
}
