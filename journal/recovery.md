# A failure's backlog is no flood
