# Late hosts, before and after
