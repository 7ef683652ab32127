"""Makes a device for each delay in milliseconds that it is given. What is routed to one comes back so much later."""
import collections, fcntl, os, select, struct, sys, time

TUNSETIFF, IFF_TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
lines = {}
for ms in sys.argv[1:]:
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", f"delay{ms}".encode(), IFF_TUN_WITHOUT_HEADER))
    lines[device] = int(ms) / 1000, collections.deque()
print(flush=True)
while True:
    due = min((held[0][0] for _, held in lines.values() if held), default=time.monotonic() + 1)
    for device in select.select(lines, [], [], max(0, due - time.monotonic()))[0]:
        seconds, held = lines[device]
        held.append((time.monotonic() + seconds, os.read(device, 1 << 16)))
    for device, (_, held) in lines.items():
        while held and held[0][0] <= time.monotonic():
            os.write(device, held.popleft()[1])
