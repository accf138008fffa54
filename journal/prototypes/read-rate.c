// Measures the rate of random direct reads for several kinds of buffer. See journal/load-cost.md.
//
//   gcc -O2 read-rate.c -o read-rate && ./read-rate SCRATCH_FILE FILE...
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { MAX_FILE_COUNT = 480, MEMORY_BYTES = 64 << 20, WRITE_BYTES = 256 << 10, ROUND_COUNT = 10 };

// is_rounded extends each read to multiples of 4 KiB. write_memory is 0 without writes, and otherwise 1 plus the kind of memory of one write for each 192 reads.
struct variant {
  const char *name;
  int is_huge, alignment, read_bytes, has_no_atime, batch_length, depth, write_memory, is_rounded;
  double seconds, submit_seconds;
  long read_count;
} variants[] = {
    {"5K small", 0, 512, 5120, 0, 32, 128},          {"5K huge", 1, 512, 5120, 0, 32, 128},
    {"5K huge noatime", 1, 512, 5120, 1, 32, 128},   {"5K huge batch 4", 1, 512, 5120, 1, 4, 128},
    {"5K huge depth 32", 1, 512, 5120, 1, 32, 32},   {"5K huge depth 256", 1, 512, 5120, 1, 32, 256},
    {"8K huge aligned", 1, 4096, 8192, 1, 32, 128},  {"4K huge aligned", 1, 4096, 4096, 1, 32, 128},
    {"1K huge", 1, 512, 1024, 1, 32, 128},           {"20K small", 0, 512, 20480, 1, 32, 128},
    {"20K huge", 1, 512, 20480, 1, 32, 128},         {"32K small", 0, 512, 32768, 1, 32, 128},
    {"32K huge", 1, 512, 32768, 1, 32, 128},         {"5K small writes", 1, 512, 5120, 1, 32, 128, 1},
    {"5K huge writes", 1, 512, 5120, 1, 32, 128, 2}, {"5K small alone", 0, 512, 5120, 0, 1, 1},
    {"5K huge alone", 1, 512, 5120, 1, 1, 1},        {"5K huge rounded", 1, 512, 5120, 1, 32, 128, 0, 1},
    {"20K huge rounded", 1, 512, 20480, 1, 32, 128, 0, 1},
};

static double get_seconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec + now.tv_nsec / 1e9;
}

int main(int argc, char **argv) {
  int file_count = argc - 2 < MAX_FILE_COUNT ? argc - 2 : MAX_FILE_COUNT, fds[2][MAX_FILE_COUNT];
  long file_bytes[MAX_FILE_COUNT], slot = 0;
  for (int index = 0; index < file_count; index++) {
    fds[0][index] = open(argv[index + 2], O_RDONLY | O_DIRECT);
    fds[1][index] = open(argv[index + 2], O_RDONLY | O_DIRECT | O_NOATIME);
    file_bytes[index] = lseek(fds[0][index], 0, SEEK_END);
  }
  char *memory[2];
  for (int kind = 0; kind < 2; kind++) {
    memory[kind] = mmap(0, MEMORY_BYTES + (2 << 20), PROT_READ | PROT_WRITE, MAP_ANON | MAP_PRIVATE, -1, 0);
    memory[kind] += -(long)memory[kind] & ((2 << 20) - 1);
    madvise(memory[kind], MEMORY_BYTES, kind ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
    for (long page = 0; page < MEMORY_BYTES / 4096; page++) memory[kind][page * 7919 % (MEMORY_BYTES / 4096) * 4096] = 1;
  }
  int scratch_fd = open(argv[1], O_RDWR | O_CREAT | O_DIRECT, 0600), event_fd = eventfd(0, EFD_NONBLOCK);
  if (write(scratch_fd, memory[1], MEMORY_BYTES) != MEMORY_BYTES) return perror("write"), 1;
  aio_context_t context = 0;
  syscall(SYS_io_setup, 512, &context);
  struct variant *end = variants + sizeof variants / sizeof *variants;
  for (int round = 0; round < ROUND_COUNT; round++)
    for (struct variant *v = variants; v < end; v++) {
      struct io_event events[512];
      struct iocb controls[33], *pointers[33];
      double start = get_seconds();
      int pending_count = 0;
      while (get_seconds() - start < 0.05) {
        int count = 0;
        for (; count < v->batch_length; count++) {
          int file = rand() % file_count;
          controls[count] = (struct iocb){.aio_fildes = fds[v->has_no_atime][file], .aio_nbytes = v->read_bytes,
              .aio_buf = (long)memory[v->is_huge] + slot++ % 512 * 32768, .aio_flags = IOCB_FLAG_RESFD, .aio_resfd = event_fd,
              .aio_offset = rand() % (file_bytes[file] - 65536) / v->alignment * v->alignment};
          if (v->is_rounded) {
            controls[count].aio_nbytes = (controls[count].aio_offset % 4096 + v->read_bytes + 4095) & -4096;
            controls[count].aio_offset &= -4096;
          }
        }
        if (v->write_memory && v->read_count % 192 == 0)
          controls[count++] = (struct iocb){.aio_fildes = scratch_fd, .aio_lio_opcode = IOCB_CMD_PWRITE, .aio_nbytes = WRITE_BYTES,
              .aio_buf = (long)memory[v->write_memory - 1] + MEMORY_BYTES / 2, .aio_offset = v->read_count / 192 * WRITE_BYTES % MEMORY_BYTES};
        for (int index = 0; index < count; index++) pointers[index] = &controls[index];
        double submit_start = get_seconds();
        pending_count += syscall(SYS_io_submit, context, count, pointers);
        v->submit_seconds += get_seconds() - submit_start;
        v->read_count += v->batch_length;
        while (pending_count + v->batch_length > v->depth)
          pending_count -= syscall(SYS_io_getevents, context, pending_count + v->batch_length - v->depth, 512, events, 0);
      }
      while (pending_count) pending_count -= syscall(SYS_io_getevents, context, 1, 512, events, 0);
      v->seconds += get_seconds() - start;
    }
  for (struct variant *v = variants; v < end; v++)
    printf("%-18s %6.0f/s %5.2f us\n", v->name, v->read_count / v->seconds, v->submit_seconds / v->read_count * 1e6);
}
