package query_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/query"
)

func TestCacheOfLargeTemplatesHasBoundedMemory(t *testing.T) {
	const maxBytes = 8 << 20
	var cache query.Cache
	var before, after runtime.MemStats
	s, list := loadSocialSchema(1, "primary"), strings.Repeat(`"a",`, query.MaxListLength-1)
	runtime.GC()
	runtime.ReadMemStats(&before)
	for index := range 200 {
		must(cache.GetPlan(s, fmt.Appendf(nil, `{"collection":"profiles","where":[{"field":"owner","op":"in","value":[%s"%d"]}]}`, list, index)))
	}
	runtime.GC()
	runtime.ReadMemStats(&after)
	if usedBytes := int64(after.HeapAlloc) - int64(before.HeapAlloc); usedBytes > maxBytes {
		t.Errorf("the cache retains %d bytes, expected at most %d", usedBytes, maxBytes)
	}
	runtime.KeepAlive(&cache)
}
