"""Fault schedules for a cluster that receives writes."""
