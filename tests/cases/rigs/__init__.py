"""What the cases share. They clean nothing up, since each has a folder and namespaces of its own."""
