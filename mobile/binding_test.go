package mobile_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
)

// listSkippedDeclarations returns the comments by which gobind reports, in Java and in Objective-C, what it cannot bind.
func listSkippedDeclarations(t *testing.T, packagePath string) (skipped []string) {
	directory := t.TempDir()
	if output, err := exec.Command("go", "tool", "gobind", "-lang=java,objc", "-outdir="+directory, packagePath).CombinedOutput(); err != nil {
		t.Fatalf("gobind %s: %v\n%s", packagePath, err, output)
	}
	for _, pattern := range []string{"java/*/*.java", "src/gobind/*.objc.h"} {
		paths, err := filepath.Glob(filepath.Join(directory, pattern))
		if err != nil || len(paths) == 0 {
			t.Fatalf("gobind wrote no file %s, with error %v", pattern, err)
		}
		for _, path := range paths {
			text, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			skipped = append(skipped, regexp.MustCompile(`// skipped .*`).FindAllString(string(text), -1)...)
		}
	}
	return skipped
}

func TestGobindSkipsNothingOfPackageMobile(t *testing.T) {
	t.Parallel()
	if skipped := listSkippedDeclarations(t, "github.com/proofjoin/proofjoin/mobile"); len(skipped) > 0 {
		t.Errorf("gobind skipped %q, expected nothing", skipped)
	}
}

func TestSkippedDeclarationsAreDetected(t *testing.T) {
	t.Parallel()
	if len(listSkippedDeclarations(t, "container/list")) == 0 {
		t.Error("gobind skipped nothing of container/list, expected its values of type any")
	}
}
