"""One module for each open bug. Its check(world) shows the bug, or with world.control leaves out the trigger and is right."""
